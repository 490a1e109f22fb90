#include "archive/histories.h"

namespace wharf::archive {
namespace {

// What the archive has of one history without a gap.
struct Stretch {
  End end;
  Path path;
  Point first;
  uint64_t first_serial;
};

Stretch stretch_to(Catalog& catalog, const End& end) {
  Stretch stretch{end, catalog.path_to(end.commit), end.point(), end.serial};
  if (!stretch.path.steps.empty()) {
    const LogName& log = stretch.path.steps.front().object->name;
    stretch.first = {log.tag, log.parent.number};
    stretch.first_serial = log.serial;
  }
  for (const Base* base : stretch.path.bases) {
    if (base->name.commit.number == stretch.first.number) stretch.first = base->name.moment().point();
    stretch.first_serial = std::min(stretch.first_serial, base->name.serial);
  }
  return stretch;
}

// A history that went another way counts from its first own commit. Until then it may be a copy that is only looked at.
bool parted_after_the_end_of(Catalog& catalog, const Stretch& later, const Stretch& earlier) {
  const auto is_shared = [&](CommitId commit) { return catalog.is_on(earlier.path, commit); };
  const std::vector<Path::Step>& steps = later.path.steps;
  if (steps.empty()) {
    const Path::Step* other = earlier.path.step_with(later.end.commit.number);
    const bool is_own = other != nullptr
                            ? other->object->name.tag != later.end.tag
                            : earlier.first.number == later.first.number && earlier.first != later.first;
    return is_own && later.first_serial >= earlier.end.serial && !later.path.bases.empty() &&
           later.path.bases.front()->name.times.low >= earlier.end.time;
  }
  auto step = std::ranges::partition_point(
      steps, [&](const Path::Step& each) { return is_shared(each.object->name.parent); });
  if (step != steps.begin()) --step;
  if (step->object->name.serial <= earlier.end.serial) return false;
  const LogIndex* index = catalog.index_of(*step->object);
  if (index == nullptr) return false;
  const auto own = std::ranges::partition_point(index->commits, is_shared, id_of);
  return own != index->commits.end() && own->time >= earlier.end.time;
}

bool takes_place_of(Catalog& catalog, const Stretch& later, const Stretch& earlier) {
  const bool follows_gap = later.first.number > earlier.end.commit.number;
  // An epoch has one line of commits, but a database may have been taken back along it.
  if (follows_gap && later.first.epoch == earlier.end.tag && later.end.serial > earlier.end.serial &&
      later.end.time > earlier.end.time)
    return true;
  if (follows_gap || later.first == earlier.end.point())
    return later.first_serial >= earlier.end.serial && later.end.serial > earlier.end.serial;
  return parted_after_the_end_of(catalog, later, earlier);
}

}  // namespace

std::vector<End> latest_among(Catalog& catalog, const std::vector<End>& ends) {
  if (ends.size() < 2) return ends;
  std::vector<Stretch> stretches;
  stretches.reserve(ends.size());
  for (const End& end : ends) stretches.push_back(stretch_to(catalog, end));
  std::vector<End> latest;
  for (const Stretch& stretch : stretches) {
    const auto replaces_it = [&](const Stretch& other) {
      return &other != &stretch && takes_place_of(catalog, other, stretch);
    };
    if (std::none_of(stretches.rbegin(), stretches.rend(), replaces_it)) latest.push_back(stretch.end);
  }
  return latest.empty() ? ends : latest;
}

std::vector<Sequel> sequels_after(Catalog& catalog, CommitNumber number) {
  std::vector<Sequel> sequels;
  for (const End& end : catalog.ends()) {
    const CommitNumber first = end.commit.number > number ? stretch_to(catalog, end).first.number : 0;
    if (first > number) sequels.push_back({first, end.time});
  }
  return sequels;
}

bool may_have_gone_on(Catalog& catalog, const Moment& commit) {
  return std::ranges::any_of(catalog.ends(), [&](const End& end) {
    if (end.commit.number <= commit.number || end.time <= commit.time) return false;
    const Stretch stretch = stretch_to(catalog, end);
    return stretch.first.number >= commit.number || catalog.is_on(stretch.path, id_of(commit));
  });
}

}  // namespace wharf::archive
