#include "archive/periods.h"

#include "formats/points.h"
#include "formats/times.h"

namespace wharf::archive {
namespace {

Landmark just_after(Catalog& catalog, const Moment& commit) {
  return {catalog.point_of(id_of(commit), commit.tag), commit.time + 1, commit.position};
}

struct Fork {
  Moment shared;
  Moment own;
};

// Two paths that share a commit share all before it.
std::optional<Fork> find_fork(Catalog& catalog, const Path& path, std::span<const Path> earlier) {
  const auto is_shared = [&](CommitId commit) {
    return std::ranges::any_of(earlier, [&](const Path& other) { return catalog.is_on(other, commit); });
  };
  const auto after = std::ranges::partition_point(
      path.steps, [&](const Path::Step& step) { return is_shared(step.object->name.parent); });
  const LogIndex* index = after == path.steps.begin() ? nullptr : catalog.index_of(*after[-1].object);
  if (index == nullptr) return std::nullopt;
  const auto own = std::ranges::partition_point(index->commits, is_shared, id_of);
  if (own == index->commits.end()) return std::nullopt;
  return Fork{own == index->commits.begin() ? index->header.parent : own[-1], *own};
}

// A database that is restored and archived again begins with the same point, under another digest.
bool restores(const Path& path, Point point) {
  const Path::Step* step = path.step_with(point.number);
  const Moment first = path.bases.front()->name.moment();
  if (point.number == first.number) return tree::is_same_epoch(first.tag, point.epoch);
  return point.number > first.number && step != nullptr &&
         tree::is_same_epoch(step->object->name.tag, point.epoch);
}

}  // namespace

std::string time_text(RecordTime time) {
  return cli::time_text(FeedTime(std::chrono::milliseconds(std::min(time, record_time_max))));
}

std::string text_of(const Landmark& landmark) {
  return concat(time_text(landmark.time), " (", cli::point_text(landmark.point), ")");
}

std::string text_of(const Landmark& edge, const Period& period) {
  return period.has_times() ? text_of(edge) : cli::point_text(edge.point);
}

std::vector<Period> periods_in(Catalog& catalog) {
  const size_t damage_before = catalog.damage().size();
  std::vector<Period> periods;
  std::vector<Path> earlier;
  for (const End& end : catalog.ends()) {
    Path path = catalog.path_to(end.commit);
    if (path.bases.empty()) continue;
    Period period{just_after(catalog, path.bases.front()->name.moment()),
                  {catalog.point_of(end.commit, end.tag), end.time, end.position}};
    if (const std::optional<Fork> fork = find_fork(catalog, path, earlier)) {
      period.parts_from = catalog.point_of(id_of(fork->shared), fork->shared.tag);
      if (fork->own.number > period.first.point.number) period.first = just_after(catalog, fork->own);
    } else if (!periods.empty() && period.first.point.number > periods.back().last.point.number) {
      period.follows_gap = std::ranges::none_of(
          earlier, [&](const Path& other) { return restores(other, period.first.point); });
    }
    periods.push_back(period);
    earlier.push_back(std::move(path));
  }
  return catalog.damage().size() == damage_before ? periods : periods_in(catalog);
}

std::vector<Gap> gaps_between(const std::vector<Period>& periods) {
  std::vector<Gap> gaps;
  for (size_t at = 1; at < periods.size(); ++at) {
    if (periods[at].follows_gap) gaps.push_back({periods[at - 1].last, periods[at].first});
  }
  return gaps;
}

}  // namespace wharf::archive
