// The points that callers give to the feed, and get from it.
#pragma once

#include "feed/feed_store.h"
#include "handle/standby.h"
#include "txn/engine.h"

namespace wharf::ops {

inline Point point_of(const feed::FeedMark& mark) {
  return {mark.epoch, mark.number};
}
inline FeedTime time_of(const feed::FeedMark& mark) {
  return FeedTime(std::chrono::milliseconds(mark.time));
}

[[noreturn]] inline void fail_no_feed(std::string_view path) {
  fail(Errc::feed_expired, path, "has no feed; enable one, and start from a snapshot");
}

[[noreturn]] inline void fail_other_history(std::string_view path, CommitNumber number) {
  fail(Errc::invalid_argument, path, "does not have that point's commit ", number,
       ", so the point is another database's, or this one was rolled back; start again from a snapshot");
}

// Any confirmed prefix will do, so in a cluster it needs no other node.
inline txn::Engine::WorkspacePtr look_at_feed(txn::Engine& engine) {
  return engine.begin(txn::Mode::reading, Fresh::any);
}

// For where the feed starts and ends, which a follower asks first. That shows no row, so with local reads no doubt holds it up.
inline txn::Engine::WorkspacePtr look_at_feeds_ends(txn::Engine& engine) {
  return engine.begin(txn::Mode::reading,
                      engine.handle().options().local_reads ? Fresh::local : Fresh::latest);
}

// False if the point is from before the feed's start, and Errc::invalid_argument if it is from another history. The feed
// can vouch for its own commits when the history has forgotten their epoch. A standby that is behind the point waits for it.
inline bool is_known(txn::Engine& engine, Database& database, Point point) {
  if (role_of(engine.handle().log()).role == Role::standby &&
      look_at_feed(engine)->lane().point().number < point.number)
    unrecorded(
        "a lost commit is told apart below",
        [&] { await_request(engine.handle(), Freshness::at_least(point)); }, Errc::outcome_unknown);
  bool is_in_reach = false;
  {
    const txn::Engine::WorkspacePtr snapshot = look_at_feed(engine);
    if (!feed::is_enabled(snapshot->lane())) fail_no_feed(engine.handle().path());
    const std::optional<feed::Volume> volume = tree::find_volume_after(snapshot->lane(), point.number);
    if (volume && point_of(feed::last_mark(snapshot->lane(), *volume, point.number)) == point) return true;
    is_in_reach = volume.has_value();
  }
  bool holds = false;
  const std::optional<Error> doubt = caught([&] { holds = database.holds(point); }, Errc::outcome_unknown);
  if (doubt && is_in_reach) throw Error(*doubt);
  if (doubt || holds) return is_in_reach;
  fail_other_history(engine.handle().path(), point.number);
}

}  // namespace wharf::ops
