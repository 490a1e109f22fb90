#include "pager/outcomes.h"

#include "base/hooks.h"
#include "files/put_back.h"

namespace wharf {

// A dead process's locks may outlast its reaping, so nothing tells which commits still have someone waiting.
Outcomes::Outcomes(const Log& log, const platform::File& main, Marks* marks)
    : log_(log),
      region_(log.region()),
      main_(main),
      marks_(marks),
      inherited_from_(region_->inherited.from.load()),
      inherited_to_(region_->inherited.to.load()),
      out_of_memory_(*caught([&] { fail_outcome_unknown(region_.path(), "memory ran out before its flush"); },
                             Errc::outcome_unknown)),
      background_(log) {
  // The session may be an older release's, which trusts whatever it found. Two copies that it wrote may even have one
  // floor, which is the position of a transaction that writes nothing.
  if (inherits_a_shared_position(region_, main)) inherited_from_ = inherited_to_ + 1;
  if (const platform::Nanos lead = lead_over_clock(region_)) clock_is_due_at_ = platform::now() + lead;
  doubts_seen_.store(platform::process_counter().load());
  ordered_at_open_ = region_->log.head.key();
  region_.check_exactly();
  must_see_.store(ordered_at_open_);
}

// A committer may not have got as far as ordering its commit.
void Outcomes::adopt_orphans(uint64_t doubts) {
  const LogPosition orphaned = region_->flush.orphaned.load();
  const LogPosition head = region_->log.head.key();
  region_.check_exactly();
  must_see_.raise(std::min(orphaned, head));
  doubts_seen_.store(doubts);
}

// The flush spares other processes a commit that turns up much later.
void Outcomes::note_doubt(LogPosition position) {
  reached("outcome.unknown");
  region_->flush.orphaned.raise(position);
  platform::process_counter().fetch_add(1);
  background_.flush(position);
}

void Outcomes::await(Committer& committer, LogPosition position, const Deadline& deadline) {
  try {
    committer.await_durable(position, deadline);
  } catch (const Error& error) {
    if (error.code() == Errc::outcome_unknown) note_doubt(position);
    throw;
  } catch (const std::bad_alloc&) {
    note_doubt(position);
    throw Error(out_of_memory_);
  }
  refuse_reader_behind_damage(position);
  background_.offer_to_reside();
}

// Only a handle that writes can checkpoint past it. One that reads can tell a false alarm.
void Outcomes::refuse_reader_behind_damage(LogPosition position) const {
  if (marks_ != nullptr || !Reset(region_).is_behind_damage(position)) return;
  if (const std::optional<Error> damage = log_.find_damage()) fail_behind_damage(region_.path(), *damage);
}

bool Outcomes::is_forgotten(LogPosition ticket) const {
  if (!precedes_the_run(ticket)) return false;
  return !is_in_ended_run(region_, main_, ticket);
}

bool Outcomes::is_durable(LogPosition ticket) {
  if (is_forgotten(ticket)) {
    fail(Errc::outcome_unknown, region_.path(), "the ticket ", ticket,
         " is from before a crash, a restore or a copying of the file, ",
         "and whether its commit was kept is no longer known; read the data to find out");
  }
  if (ticket > inherited_to_ && ticket < start_of(region_.header().first_generation)) {
    reached("outcome.ticket_lost");
    fail(Errc::outcome_unknown, region_.path(), "the commit with ticket ", ticket,
         " was not recovered: every ",
         "process that had the database open ended before it was flushed, or an older copy was put back; "
         "read the data to see what to do "
         "again");
  }
  if (ticket <= region_->flush.durable.load() && !region_.spoiled()) {
    if (marks_ != nullptr) marks_->after_flush();
    refuse_reader_behind_damage(ticket);
    return true;
  }
  const LogPosition head = region_->log.head.key();
  region_.check_exactly();
  if (ticket > head) {
    fail(Errc::invalid_argument, region_.path(), "no commit has position ", ticket,
         "; the ticket is another database's, or an older copy of this one was put back");
  }
  return false;
}

bool Outcomes::poll(LogPosition ticket) {
  const std::optional<std::string> failure = background_.failure(ticket);
  if (is_durable(ticket)) return true;
  if (failure) {
    note_doubt(ticket);
    fail_outcome_unknown(region_.path(), concat("its flush failed (", *failure, ")"));
  }
  background_.flush(ticket);  // it may be a dead process's
  return false;
}

void Outcomes::await_clock(const Deadline& deadline) const {
  if (clock_is_due_at_ == 0) return;
  for (platform::Nanos left = 0; (left = deadline.nap(clock_is_due_at_ - platform::now())) > 0;) {
    reached("outcome.awaits_clock");
    platform::sleep_for(left);
  }
}

// A transaction that wrote nothing can get here before the session has left any trace on the disk.
bool Outcomes::defer(LogPosition position) {
  const LogPosition durable = region_->flush.durable.load();
  if (position > durable) {
    if (generation_of(position) > generation_of(durable) + 1 ||
        durable < start_of(region_.header().first_generation)) {
      reached("outcome.ticket_too_far_ahead");
      return false;
    }
    background_.flush(position);
  }
  last_deferred_.raise(position);
  return true;
}

}  // namespace wharf
