#include "archive/goal.h"

#include "archive/clocks.h"
#include "archive/histories.h"
#include "formats/bytes.h"
#include "formats/points.h"
#include "formats/times.h"
#include "history/tokens.h"

namespace wharf::archive {
namespace {

using Kind = Goal::Kind;
using Candidates = std::map<CommitId, Landmark>;

void add(Candidates& candidates, const Moment& commit) {
  candidates.try_emplace(id_of(commit), Landmark{commit.point(), commit.time});
}

// The parent of a commit that was dated far too late seems to stay the last until then. That shows in a later commit or
// reach whose time lies in between.
bool is_followed_in(Catalog& catalog, CommitId commit, Range times) {
  const auto follows = [&](const Moment& later, RecordTime time) {
    return later.number >= commit.number && times.has(time) &&
           catalog.is_on(catalog.path_to(id_of(later)), commit);
  };
  for (LogObject& log : catalog.logs()) {
    if (log.name.last.number <= commit.number || log.name.times.low > times.high) continue;
    const LogIndex* index = catalog.index_of(log);
    if (index == nullptr) continue;
    const auto later = std::ranges::find_if(index->commits, [&](const Moment& each) {
      return each.number > commit.number && times.has(each.time);
    });
    if (later != index->commits.end() && follows(*later, later->time)) return true;
  }
  return std::ranges::any_of(
      catalog.heads(), [&](const auto& each) { return follows(each.second.last, each.second.reach.time); });
}

// The commits that were the last at a time or a position. There are several if a clock was set back, or if two copies of
// the database were in use at once.
Candidates last_commits_at(Catalog& catalog, bool by_time, uint64_t value) {
  const auto key_of = [&](const auto& mark) { return by_time ? mark.time : mark.position; };
  const auto covers = [&](const auto& name) { return (by_time ? name.times : name.positions).has(value); };
  Candidates found;
  uint64_t until = 0;
  const auto consider = [&](const Moment& commit, uint64_t next_key) {
    if (key_of(commit) == 0 || !Range{key_of(commit), next_key}.has(value)) return;
    add(found, commit);
    until = std::max(until, next_key);
  };
  std::vector<uint64_t> unread_tags;
  std::vector<Moment> far_children;
  for (LogObject& log : catalog.logs()) {
    if (!covers(log.name)) continue;
    const LogIndex* index = catalog.index_of(log);
    if (index == nullptr) {
      unread_tags.push_back(log.name.tag);
      continue;
    }
    const Moment* commit = &index->header.parent;
    for (const Moment& next : index->commits) {
      if (by_time && Range{commit->time, next.time}.has(value) && next.time > commit->time + clock_error_max)
        far_children.push_back(next);
      consider(*std::exchange(commit, &next), key_of(next));
    }
    consider(*commit, key_of(index->header.reach));
  }
  for (const Base& base : catalog.bases()) {
    if (covers(base.name)) consider(base.name.moment(), value);
  }
  for (const auto& [name, head] : catalog.heads()) consider(head.last, key_of(head.reach));

  // A copy that was put back seems to have stood still since it was made, while the database itself went on.
  std::erase_if(found, [&](const auto& candidate) {
    return std::ranges::any_of(catalog.logs_after(candidate.first), [&](LogObject* log) {
      const LogIndex* index = catalog.index_of(*log);
      const uint64_t next_key = index != nullptr ? key_of(*index->first_after(candidate.first.number))
                                                 : (by_time ? log->name.times : log->name.positions).high;
      return next_key != 0 && next_key < value;
    });
  });
  // A damaged object of another history may have had the answer.
  std::erase_if(found, [&](const auto& candidate) {
    return std::ranges::count(unread_tags, candidate.second.point.epoch) != std::ssize(unread_tags);
  });
  if (by_time && found.size() == 1) {
    const auto [commit, landmark] = *found.begin();
    for (const End& end : idle_beside(catalog, commit, value)) found[end.commit] = {end.point(), end.time};
    if (const auto earlier =
            earlier_commit_dated_in(catalog, commit, {landmark.time + clock_error_max, until}))
      add(found, *earlier);
    for (const Moment& child : far_children) {
      if (is_followed_in(catalog, id_of(child), {landmark.time, child.time - clock_error_max}))
        add(found, child);
    }
  }
  return found;
}

Candidates named_commits(Catalog& catalog, const Goal& goal) {
  const auto number_under = [&](uint64_t tag) -> std::optional<CommitNumber> {
    if (goal.kind == Kind::token) return commit_in_token(goal.value, tag);
    return goal.kind == Kind::number || goal.tag == tag ? std::optional(goal.value) : std::nullopt;
  };
  Candidates found;
  for (LogObject& log : catalog.logs()) {
    const std::optional<CommitNumber> number = number_under(log.name.tag);
    if (!number || !Range{log.name.parent.number, log.name.last.number}.has(*number)) continue;
    const LogIndex* index = catalog.index_of(log);
    if (index == nullptr) continue;
    const Moment* commit = index->first_after(*number - 1);
    if (commit->number != *number) {
      const Moment& before = commit == index->commits.data() ? index->header.parent : commit[-1];
      fail(Errc::not_found, catalog.store().place(), "commit ", *number,
           " was made in one step with others, so the database never ended with it; the nearest are ",
           cli::point_text(before.point()), " and ", cli::point_text(commit->point()));
    }
    add(found, *commit);
  }
  for (const Base& base : catalog.bases()) {
    if (number_under(base.name.tag) == base.name.commit.number) add(found, base.name.moment());
  }
  return found;
}

// A database that begins its log anew gives its last commit another digest. Either will do, if it can be restored.
void drop_second_names(Catalog& catalog, Candidates& found) {
  const Point point = found.begin()->second.point;
  if (!std::ranges::all_of(found, [&](const auto& each) { return each.second.point == point; })) return;
  size_t in_logs = 0;
  CommitId best = found.begin()->first;
  for (const auto& [commit, landmark] : found) {
    const Path path = catalog.path_to(commit);
    in_logs += path.steps.empty() ? 0 : 1;
    if (!path.bases.empty()) best = commit;
  }
  if (in_logs <= 1) std::erase_if(found, [&](const auto& each) { return each.first != best; });
}

std::string describe(const Goal& goal) {
  switch (goal.kind) {
    case Kind::latest:
      return "its latest commit";
    case Kind::time:
      return time_text(goal.value);
    case Kind::position:
      return concat("position ", goal.value);
    case Kind::number:
      return concat("commit ", goal.value);
    case Kind::point:
      return cli::point_text({goal.tag, goal.value});
    case Kind::token:
      return concat("the commit of ticket ", goal.value);
  }
  return {};
}

// A ticket is read with its epoch's tag. Any other tag gives a number that is far too large, but for a tiny chance.
std::optional<CommitNumber> number_in_ticket(Catalog& catalog, uint64_t token) {
  constexpr CommitNumber likely_max = CommitNumber{1} << 44;
  CommitNumber least = likely_max;
  for (const LogObject& log : catalog.logs()) least = std::min(least, commit_in_token(token, log.name.tag));
  for (const Base& base : catalog.bases()) least = std::min(least, commit_in_token(token, base.name.tag));
  return least < likely_max ? std::optional(least) : std::nullopt;
}

// For a goal that could lie anywhere.
std::string outline(const std::vector<Period>& periods) {
  constexpr size_t gaps_named_max = 3;
  std::string text =
      concat("It goes from ", text_of(periods.front().first), " to ", text_of(periods.back().last));
  const std::vector<Gap> gaps = gaps_between(periods);
  if (gaps.size() > gaps_named_max)
    return concat(text, ", with ", gaps.size(), " gaps that `wharf archive list` names");
  for (const Gap& gap : gaps)
    text += concat(", with a gap from ", text_of(gap.from), " to ", text_of(gap.to));
  return text;
}

std::string nearest_moments(Catalog& catalog, Goal goal, const std::optional<Found>& found) {
  const std::vector<Period> periods = periods_in(catalog);
  if (periods.empty()) return "Nothing can be restored from it, since it has no whole base";
  if (found && goal.kind != Kind::time) goal = {Kind::time, found->landmark.time};
  if (const auto number = goal.kind == Kind::token ? number_in_ticket(catalog, goal.value) : std::nullopt)
    goal = {Kind::number, *number};
  if (goal.kind == Kind::token || goal.kind == Kind::latest) return outline(periods);
  std::map<uint64_t, std::string> edges;
  for (const Period& period : periods) {
    for (const Landmark& edge : {period.first, period.last}) {
      const std::string text = text_of(edge, period);
      if (goal.kind != Kind::position) edges[goal.kind == Kind::time ? edge.time : edge.point.number] = text;
      if (goal.kind == Kind::position && edge.position != 0) edges[edge.position] = text;
    }
  }
  if (edges.empty()) return outline(periods);
  const auto later = edges.lower_bound(goal.value);
  if (later == edges.begin()) return "The earliest moment to be had is " + later->second;
  if (later == edges.end()) return "The latest moment to be had is " + std::prev(later)->second;
  return concat("The nearest moments to be had are ", std::prev(later)->second, " and ", later->second);
}

// As seconds or milliseconds since 1970, or as a date with no dashes.
bool may_be_a_time(std::string_view digits) {
  const size_t size = digits.size();
  return ((size == 10 || size == 13) && digits >= "17" && digits < "41") ||
         ((size == 8 || size == 12 || size == 14) && digits.starts_with("20"));
}

}  // namespace

std::optional<Moment> earlier_commit_dated_in(Catalog& catalog, CommitId commit, Range times) {
  std::optional<Moment> found;
  if (times.low >= times.high) return found;
  const auto consider = [&](const Moment& each) {
    if (each.number < commit.number && times.has(each.time)) found = each;
  };
  for (const Path::Step& step : catalog.path_to(commit).steps) {
    if (step.object->name.times.high <= times.low) continue;
    if (const LogIndex* index = catalog.index_of(*step.object)) {
      consider(index->header.parent);
      std::ranges::for_each(index->commits, consider);
    }
  }
  return found;
}

Goal parse_goal(const std::string& text) {
  const auto number_after = [&](std::string_view prefix) {
    return text.starts_with(prefix) ? cli::parse_whole(std::string_view(text).substr(prefix.size()), 10)
                                    : std::nullopt;
  };
  if (text == "latest") return {};
  if (const std::optional<Point> point = cli::try_parse_point(text))
    return {Kind::point, point->number, point->epoch};
  if (const std::optional<uint64_t> number = number_after("commit:")) return {Kind::number, *number};
  if (const std::optional<uint64_t> number = number_after("position:")) return {Kind::position, *number};
  if (const std::optional<uint64_t> number = number_after("")) {
    if (!may_be_a_time(text))
      return {is_token(*number) && *number % 2 == 1 ? Kind::token : Kind::position, *number};
    fail(Errc::invalid_argument, text, "could be a position or a time; write position:", text,
         ", or @ and the seconds since 1970, or a date with dashes");
  }
  return {Kind::time,
          static_cast<uint64_t>(std::max<int64_t>(cli::parse_time(text).time_since_epoch().count(), 0))};
}

Found find_goal(Catalog& catalog, const Goal& goal) {
  Candidates found;
  if (goal.kind == Kind::latest) {
    for (const End& end : catalog.settled([&] { return latest_among(catalog, catalog.ends()); }))
      found[end.commit] = {end.point(), end.time};
  } else if (goal.kind == Kind::time || goal.kind == Kind::position) {
    found =
        last_commits_at(catalog, goal.kind == Kind::time, goal.value + (goal.kind == Kind::position ? 1 : 0));
  } else {
    found = named_commits(catalog, goal);
  }
  if (found.empty()) fail_unreachable(catalog, goal, std::nullopt);
  if (found.size() > 1) drop_second_names(catalog, found);
  if (found.size() == 1) {
    const auto [commit, landmark] = *found.begin();
    if (goal.kind != Kind::time || !is_in_doubt(catalog.store(), goal.value, commit.number, landmark.time))
      return {commit, landmark};
    fail(Errc::invalid_argument, catalog.store().place(), describe(goal),
         " is ambiguous, since a clock was set back or forward across it; give a point instead. The last "
         "commit "
         "that is dated before it is ",
         cli::point_text(landmark.point), " of ", time_text(landmark.time));
  }
  std::string points;
  for (const auto& [commit, landmark] : found)
    points += concat(points.empty() ? "" : ", or ", cli::point_text(landmark.point), " of ",
                     time_text(landmark.time));
  if (std::ranges::any_of(catalog.bases(), &Base::has_damaged_lineage)) {
    fail(Errc::corrupt, catalog.store().place(), "cannot tell its latest commit, since ",
         catalog.damage().back(), "; take a new base, or give a point: ", points);
  }
  fail(Errc::invalid_argument, catalog.store().place(), describe(goal), " is ambiguous, since ",
       goal.kind == Kind::time ? "a clock was set back or " : "",
       "copies of the database went different ways; give a point instead: ", points);
}

void fail_unreachable(Catalog& catalog, const Goal& goal, const std::optional<Found>& found) {
  const std::string nearest = nearest_moments(catalog, goal, found);
  const std::vector<std::string>& damage = catalog.damage();
  const std::string cause = !damage.empty() ? damage.back()
                            : found         ? "there is a gap between it and the last base before it"
                                            : "it lies outside the archive, or in a gap";
  fail(damage.empty() ? Errc::not_found : Errc::corrupt, catalog.store().place(), "cannot restore ",
       describe(goal), ": ", cause, ". ", nearest,
       goal.kind == Kind::position && !found
           ? ". A commit's number is written commit:N, and a cluster's archive has no positions"
           : "");
}

}  // namespace wharf::archive
