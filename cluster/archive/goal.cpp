#include "archive/goal.h"

#include "archive/clocks.h"
#include "archive/histories.h"
#include "formats/bytes.h"
#include "formats/points.h"
#include "formats/times.h"
#include "history/tokens.h"
#include "tree/nonces.h"

namespace wharf::archive {
namespace {

using Kind = Goal::Kind;
using Candidates = std::map<CommitId, Landmark>;

void add(Candidates& candidates, const Moment& commit) {
  candidates.try_emplace(id_of(commit), Landmark{commit.point(), commit.time});
}

// Calls `visit(commit, reach)` for each commit that is in the object or is its parent, with how long that stayed the last.
void for_each_span(const LogIndex& index, const auto& visit) {
  const Moment* commit = &index.header.parent;
  for (const Moment& next : index.commits)
    visit(*std::exchange(commit, &next), Reach{next.time, next.position, next.uptime});
  visit(*commit, index.header.reach);
}

// The commits that were the last at a time or a position. There are several if a clock was set back, or if two copies of
// the database were in use at once. It adds the `spans` in which it found them.
Candidates last_commits_at(Catalog& catalog, bool by_time, uint64_t value, std::vector<Span>& spans) {
  const auto key_of = [&](const auto& mark) { return by_time ? mark.time : mark.position; };
  const auto covers = [&](const auto& name) { return (by_time ? name.times : name.positions).has(value); };
  Candidates found;
  const auto consider = [&](const Moment& commit, const Reach& reach) {
    if (key_of(commit) == 0 || !Range{key_of(commit), key_of(reach)}.has(value)) return;
    add(found, commit);
    spans.push_back({commit, reach.clock()});
  };
  std::vector<uint64_t> unread_tags;
  for (LogObject& log : catalog.logs()) {
    if (!covers(log.name)) continue;
    const LogIndex* index = catalog.index_of(log);
    if (index == nullptr) {
      unread_tags.push_back(log.name.tag);
      continue;
    }
    for_each_span(*index, consider);
  }
  for (const Base& base : catalog.bases())
    consider(base.name.moment(), {base.name.times.high, base.name.positions.high, base.name.high_uptime});
  for (const auto& [name, head] : catalog.heads()) consider(head.last, head.reach);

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
    for (const End& end : idle_beside(catalog, found.begin()->first, value))
      found[end.commit] = {end.point(), end.time};
  }
  return found;
}

// Adds the commit that was the last at that moment, and returns whether the archive has it.
bool add_last_at(Catalog& catalog, const ClockReading& moment, std::span<const int64_t> settings,
                 Candidates& found) {
  bool is_there = false;
  const auto consider = [&](const Moment& commit, const Reach& reach) {
    const bool starts_there = commit.uptime.boot == moment.uptime.boot,
               ends_there = reach.uptime.boot == moment.uptime.boot;
    if (reach.time != 0 && (starts_there || ends_there) &&
        (!starts_there || is_before(commit.clock(), moment)) &&
        (!ends_there || !is_before(reach.clock(), moment))) {
      add(found, commit);
      is_there = true;
    }
  };
  for (LogObject& log : catalog.logs()) {
    // The clock may have been set between its commits, so its two ends need not have one setting.
    const auto date = [&](int64_t setting) { return moment.uptime.milliseconds + setting; };
    const auto is_past_start = [&](int64_t setting) { return date(setting) > log.name.times.low; };
    const auto is_before_end = [&](int64_t setting) { return date(setting) <= log.name.times.high; };
    if (std::ranges::none_of(settings, is_past_start) || std::ranges::none_of(settings, is_before_end))
      continue;
    if (const LogIndex* index = catalog.index_of(log)) for_each_span(*index, consider);
  }
  for (const auto& [name, head] : catalog.heads()) consider(head.last, head.reach);
  return is_there;
}

std::string points_of(Catalog& catalog, const Candidates& found) {
  std::string points;
  for (const auto& [commit, landmark] : found)
    points +=
        concat(points.empty() ? "" : ", or ", cli::point_text(catalog.point_of(commit, landmark.point.epoch)),
               " of ", time_text(landmark.time));
  return points;
}

// The dates give the commits that were `found`. It throws unless the uptimes bear that out for one of them.
void check_by_uptimes(Catalog& catalog, RecordTime time, std::span<const Span> spans,
                      const Candidates& found) {
  const RecordedClocks clocks = recorded_clocks(catalog);
  Candidates meant = found;
  bool has_uptimes = false, has_all = true;
  for (const Span& span : spans) {
    const auto others =
        found.contains(id_of(span.commit)) ? clocks.other_meanings(time, span.readings()) : std::nullopt;
    if (!others) continue;
    if (others->empty()) return;
    has_uptimes = true;
    for (const Uptime other : *others)
      has_all &= add_last_at(catalog, {time, other}, clocks.settings_of(other.boot), meant);
  }
  fail(Errc::invalid_argument, catalog.store().place(), time_text(time),
       has_uptimes ? " is ambiguous, since a clock was set back or forward"
                   : " is from before Wharf 0.8, which could not tell whether a clock had been set",
       "; give a point instead: ", points_of(catalog, meant),
       has_all ? "" : ". It could also mean a moment that the archive does not have");
}

Candidates named_commits(Catalog& catalog, const Goal& goal) {
  const auto number_under = [&](uint64_t tag) -> std::optional<CommitNumber> {
    if (goal.kind == Kind::token) return commit_in_token(goal.value, tag);
    return goal.kind == Kind::number || tree::is_same_epoch(goal.tag, tag) ? std::optional(goal.value)
                                                                           : std::nullopt;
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
           cli::point_text(catalog.point_of(id_of(before), before.tag)), " and ",
           cli::point_text(catalog.point_of(id_of(*commit), commit->tag)));
    }
    add(found, *commit);
  }
  for (const Base& base : catalog.bases()) {
    if (number_under(base.name.tag) == base.name.commit.number) add(found, base.name.moment());
  }
  // A machine that was rolled back with its memory gives two commits one epoch and number.
  const auto is_other = [&](const auto& each) {
    return catalog.point_of(each.first, each.second.point.epoch).epoch != goal.tag;
  };
  if (goal.kind == Kind::point && found.size() > 1 && !std::ranges::all_of(found, is_other))
    std::erase_if(found, is_other);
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
  std::vector<Span> spans;
  if (goal.kind == Kind::latest) {
    for (const End& end : catalog.settled([&] { return latest_among(catalog, catalog.ends()); }))
      found[end.commit] = {end.point(), end.time};
  } else if (goal.kind == Kind::time || goal.kind == Kind::position) {
    found = last_commits_at(catalog, goal.kind == Kind::time,
                            goal.value + (goal.kind == Kind::position ? 1 : 0), spans);
  } else {
    found = named_commits(catalog, goal);
  }
  if (found.empty()) fail_unreachable(catalog, goal, std::nullopt);
  const Candidates by_all_names = found;
  if (found.size() > 1) drop_second_names(catalog, found);
  if (goal.kind == Kind::time) check_by_uptimes(catalog, goal.value, spans, by_all_names);
  if (found.size() == 1) return {found.begin()->first, found.begin()->second};
  const std::string points = points_of(catalog, found);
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
