#include "handle/outcomes.h"

#include "base/hooks.h"
#include "handle/freshness.h"
#include "history/tokens.h"
#include "shared/confirmed.h"

namespace wharf {

// A dead process's locks may outlast its reaping, so nothing tells which commits still have someone waiting.
Outcomes::Outcomes(const Log& log)
    : log_(log),
      region_(log.region()),
      out_of_memory_(outcome_unknown(region_.path(), "memory ran out before its flush")),
      background_(log) {
  doubts_seen_.store(platform::process_counter().load());
  ordered_at_open_ = region_->log.head.key();
  must_see_.store(ordered_at_open_);
}

// A committer may not have got as far as ordering its commit.
void Outcomes::adopt_orphans(uint64_t doubts) {
  const LogPosition orphaned = region_->flush.orphaned.load();
  const LogPosition head = region_->log.head.key();
  must_see_.raise(std::min(orphaned, head));
  doubts_seen_.store(doubts);
}

LogPosition Outcomes::must_see() {
  if (const uint64_t doubts = platform::process_counter().load(); doubts != doubts_seen_.load())
    adopt_orphans(doubts);
  if (const LogPosition abandoned = deaths_.abandoned(); abandoned > must_see_.load())
    must_see_.raise(std::min(abandoned, region_->log.head.key()));
  // A standby's tail has no caller here, and may stay for any time.
  return WriteGate(log_).is_shut() ? no_position : must_see_.load();
}

void Outcomes::orphan(LogPosition position) const {
  region_->flush.orphaned.raise(position);
  std::atomic<uint64_t>& own = last_own_doubt();
  for (uint64_t seen = own.load();
       seen < number_of(position) && !own.compare_exchange_weak(seen, number_of(position));) {
  }
  platform::process_counter().fetch_add(1);
}

// It outlasts the handle. Another database may share it, so it is only a bound.
std::atomic<uint64_t>& Outcomes::last_own_doubt() const {
  return platform::process_mark(region_.header().database_id);
}

std::optional<Outcomes::Doubts> Outcomes::unsettled_doubts() {
  const uint64_t doubts = platform::process_counter().load();
  if (doubts == doubts_settled_.load() || !awaits_relay(region_)) return std::nullopt;
  const LogPosition last = std::min(
      {LogPosition{last_own_doubt().load()}, region_->flush.orphaned.load(), region_->log.head.key()});
  if (last > region_->node.doubts_settled_to.load() && !is_plainly_confirmed(region_, last))
    return Doubts{doubts, last};
  doubts_settled_.raise(doubts);
  return std::nullopt;
}

void Outcomes::note_settled(Doubts doubts) {
  doubts_settled_.raise(doubts.count);
  region_->node.doubts_settled_to.raise(doubts.last);
}

// The flush spares other processes a commit that turns up much later.
void Outcomes::note_doubt(LogPosition position) {
  reached("outcome.unknown");
  orphan(position);
  background_.flush(position);
}

void Outcomes::rethrow_as_doubt(LogPosition in_doubt) const {
  if (in_doubt > confirmed(region_).position) orphan(in_doubt);
  try {
    try {
      throw;
    } catch (const std::exception& error) {
      const auto* ours = dynamic_cast<const Error*>(&error);
      if (ours != nullptr && ours->code() == Errc::outcome_unknown) throw;
      fail_outcome_unknown(region_.path(), concat("could not be followed to its end (", error.what(), ")"));
    }
  } catch (const std::bad_alloc&) {
    throw Error(out_of_memory_);
  }
}

void Outcomes::check_is_ticket(Ticket ticket) const {
  const uint64_t name = name_of(ticket);
  if (is_token(name) && name % 2 == 0) {
    fail(Errc::invalid_argument, region_.path(), name,
         " is no ticket; it may have been rounded, so keep tickets as 64-bit integers or as text");
  }
  if (name != 0 && !is_token(name)) {
    fail(LogPosition{name} > region_->log.head.key() ? Errc::invalid_argument : Errc::outcome_unknown,
         region_.path(), name,
         " is no ticket; if it is a position, a copy of the database may have used it for ",
         "another commit, so read the data, and from now on keep the whole ticket or its token");
  }
}

// A primary that is cut off may begin an epoch of which no other host ever hears. A commit was ordered before anybody asked
// about it, so if a later round does not bring it, nothing will.
uint64_t Outcomes::round_asked_for(CommitName name) {
  constexpr size_t rounds_max = 1 << 20;
  const std::lock_guard lock(rounds_mutex_);
  if (const auto found = rounds_.find(name); found != rounds_.end()) return found->second;
  if (rounds_.size() == rounds_max) rounds_.clear();
  const uint64_t round = ask_for_round(region_);
  return rounds_[name] = round;
}

Finding Outcomes::unless_never_to_come(const History& history, CommitName name,
                                       const std::function<Finding()>& look_up) {
  // Both are read before the history. A copy may have taken this host back for a moment.
  const uint64_t drained = region_->node.drained_read_index.load();
  const bool has_all_it_had = confirmed(region_).commit >= region_->node.shown_before_copy.load();
  const Finding commit = look_up();
  if (commit.is_of_unknown_epoch && is_in_quorum(region_) && !log_.is_followed() &&
      round_asked_for(name) <= drained && has_all_it_had)
    return {history.has_forgotten_any() ? Fate::unknown : Fate::absent};
  return commit;
}

// The last ticket is no longer pending once its commit is confirmed, though it may lie past records of the log's own that are yet to be flushed.
Finding Outcomes::noting_own(const Finding& commit) {
  const Ticket last = last_ticket();
  if (commit.fate == Fate::confirmed &&
      commit_in_token(last.token, commit.point.epoch) == commit.point.number)
    found_confirmed_.raise(LogPosition{last.position});
  return commit;
}

Finding Outcomes::find(const History& history, Point point) {
  return noting_own(
      unless_never_to_come(history, {point.epoch, point.number}, [&] { return history.find(point); }));
}

Finding Outcomes::find(const History& history, Ticket ticket) {
  check_is_ticket(ticket);
  const uint64_t name = name_of(ticket);
  if (name == 0) return {Fate::confirmed};
  const Ticket last = last_ticket();
  const bool is_own = !is_of_cluster(region_) && name == last.token;
  const auto look_up = [&] { return history.find_token(name, is_own); };
  Finding commit =
      is_token_in_doubt(name) ? look_up() : unless_never_to_come(history, {name, 0}, std::cref(look_up));
  noting_own(commit);
  // A full disk may have left no room to list its epoch. But it was made in this session, so its position tells.
  if (const LogPosition end{last.position}; commit.fate == Fate::unknown && is_own)
    commit = {end > confirmed(region_).position ? Fate::pending : Fate::confirmed, end, end};
  if (commit.fate == Fate::unknown) {
    fail(Errc::outcome_unknown, region_.path(), "whether it has the commit with ticket ", name,
         " is no longer known; read the data to find out");
  }
  // A transaction that wrote nothing may have seen records of the log's own that follow its last commit.
  const LogPosition position{ticket.position};
  // On a node the position may be another's.
  if (commit.fate == Fate::confirmed && !is_of_cluster(region_) && position > confirmed(region_).position &&
      position <= region_->log.head.key())
    return {Fate::pending, position, position, commit.point};
  if (commit.fate != Fate::absent) return commit;
  reached("outcome.ticket_lost");
  if (is_of_cluster(region_)) {
    fail(Errc::outcome_unknown, region_.path(), "the commit with ticket ", name,
         " is not in this history: its primary was replaced or crashed before it was confirmed, or the "
         "ticket is "
         "another database's; read the data to see what to do again");
  }
  fail(Errc::outcome_unknown, region_.path(), "the commit with ticket ", name,
       " was not recovered: every process that had the database open ended before it was flushed, an older "
       "copy was put back, or the ticket is another database's; read the data to see what to do again");
}

void Outcomes::see_to_flush(const Finding& commit) {
  const std::optional<std::string> failure = background_.failure({commit.earliest, commit.point.number});
  if (failure && confirmed(region_).position < commit.earliest) {
    note_doubt(commit.latest);
    fail_outcome_unknown(region_.path(), concat("its flush failed (", *failure, ")"));
  }
  background_.flush(commit.latest);  // it may be a dead process's
}

// A transaction that wrote nothing can get here before the session has left any trace on the disk.
bool Outcomes::defer(Ticket ticket) {
  const LogPosition position{ticket.position};
  const LogPosition durable = region_->flush.durable.load();
  if (position > durable && (generation_of(position) > generation_of(durable) + 1 ||
                             durable < start_of(region_.header().first_generation))) {
    reached("outcome.ticket_too_far_ahead");
    return false;
  }
  see_through(ticket);
  return true;
}

void Outcomes::see_through(Ticket ticket) {
  const LogPosition position{ticket.position};
  if (position > region_->flush.durable.load()) background_.flush(position);
  if (position > region_->history.certain.load()) last_deferred_.raise({position, ticket.token});
}

Ticket Outcomes::give_out(Ticket ticket, WriteGate::Tenure tenure) {
  if (!is_of_cluster(region_)) return ticket;
  // In a later tenure *confirmed* may have passed commits that were undone, so it is read first.
  const LogPosition reached_to = confirmed(region_).position;
  const bool lasts = WriteGate(log_).tenure() == tenure;
  after_ordering([&] { deferrals_.add(ticket, tenure, lasts ? reached_to : no_position); });
  return ticket;
}

}  // namespace wharf
