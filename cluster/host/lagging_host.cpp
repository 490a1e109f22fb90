#include "host/lagging_host.h"

#include "base/checksum.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "files/quorum_file.h"

namespace wharf::cluster {
namespace {

constexpr Time retry_gap = std::chrono::milliseconds(100);

uint64_t path_checksum_of(const RealEngine& engine) {
  return checksum(engine.handle().files().main().path().text());
}

}  // namespace

// A host that awaits its copy stands as if it had the term's first commits, which is all that its answer is trusted for.
Standing LaggingHost::standing() const {
  if (copied_term_ && !engine_.has_history() && !engine_.has_quorum())
    return {.is_sure = true, .term = *copied_term_};
  const Point last = engine_.last();
  return {.is_open = engine_.is_open(),
          .is_sure = engine_.has_history() && !engine_.has_quorum() && HostMachine::is_sure(state_),
          .term = last.term,
          .number = last.number};
}

void LaggingHost::look() {
  HostState next{.has_history = engine_.has_history(),
                 .is_open = engine_.is_open(),
                 .last = {},
                 .list = {},
                 .record = record_.get(),
                 .marked_version = state_.marked_version,
                 .status = state_.status};
  if (next.has_history) {
    if (!has_read_marks_) next.marked_version = read_version_marks(engine_.handle().files().main());
    // The commit must be of the list's term, and no earlier than the list's own.
    std::string bytes;
    for (next.last = engine_.confirmed();;) {
      bytes = engine_.host_list();
      const Point before = std::exchange(next.last, engine_.confirmed());
      if (before.term == next.last.term) break;
    }
    next.list = decode_host_list(bytes, next.last.term);
    next.leads = engine_.confirms_alone() || is_suspended();
    next.was_moved = next.record.path_checksum && next.record.path_checksum != path_checksum_of(engine_);
    has_read_marks_ = true;
  }
  state_ = std::move(next);
}

bool LaggingHost::is_suspended() const {
  return !engine_.has_quorum() && record_.get().suspended_term == engine_.last().term;
}

void LaggingHost::hear(const Answer& answer) {
  machine_.hear(answer);
  engine_.note_known_term(machine_.known_term());
  shut_if_in_doubt(answer);
}

// The last look may have failed, so whatever can is taken from memory. An older list only makes for more doubt.
void LaggingHost::shut_if_in_doubt(const Answer& answer) {
  if (!engine_.is_open() || engine_.has_quorum() || !engine_.allows_writes()) return;
  state_.is_open = true;
  state_.last.term = engine_.term();
  if (!machine_.is_in_doubt(state_, answer)) return;
  engine_.shut_as_primary();
  state_.is_open = false;
  log_("this host may have been replaced, so it neither answers nor commits");
}

bool LaggingHost::tend(const Status& status, Time now) {
  const platform::Nanos uptime = platform::uptime();
  extend_lease();
  state_.status = status;
  if (engine_.has_history()) copied_term_.reset();
  if (!engine_.has_history() && status.role == Role::standby && !status.has_parted)
    copied_term_ = status.followed_term;
  if (engine_.is_installing()) return false;
  const bool was_open = state_.is_open;
  look();
  if (was_open && state_.leads && !state_.is_open)
    log_("this relay was held up for so long that the host may have been replaced, so it asks the others");
  const HostActions actions = machine_.step(state_, now);
  if (actions.step_down_for) step_down_for(*actions.step_down_for);
  if (actions.awaits_first_round) last_round_at_ = uptime;
  if (state_.is_open) fit_lease_to(hosts());
  if (actions.has_passed_roll_call && !state_.is_open) {
    reached("host.passes_roll_call");
    prepare_to_open(hosts(), last_round_at_);
    engine_.open_as_primary();
    state_.is_open = true;
    log_("no other host knows of a later primary");
  }
  if (now < write_at_) return actions.has_passed_roll_call;
  write_at_ = now + retry_gap;  // if one fails, as on a full disk
  forget_failed_promotion();
  if (actions.list) commit(*actions.list);
  if (actions.list_version && !actions.list) note_version(*actions.list_version);
  if (unrecorded_yield_) record_.change([&](HostRecord& record) { record.yield = unrecorded_yield_; });
  unrecorded_yield_.reset();
  write_at_ = {};
  return actions.has_passed_roll_call;
}

// It needs no disk. A lease that has run out stays so, since a host may have been promoted meanwhile.
void LaggingHost::extend_lease() {
  if (!engine_.is_open()) return;
  const platform::Nanos end = engine_.lease_end();
  if (end != endless_lease && listening_.since() && *listening_.since() + lease_ > end)
    engine_.set_lease_end(*listening_.since() + lease_);
}

void LaggingHost::fit_lease_to(const HostList& list) {
  const bool is_endless = engine_.lease_end() == endless_lease;
  if (is_endless == machine_.could_be_replaced(list))
    engine_.set_lease_end(is_endless ? platform::uptime() + lease_ : endless_lease);
}

// One whose lease has run out is shut first, or the new lease alone would open it.
void LaggingHost::prepare_to_open(const HostList& list, platform::Nanos asked_at) {
  if (!engine_.is_open()) engine_.shut_as_primary();
  engine_.set_lease_end(machine_.could_be_replaced(list) ? asked_at + lease_ : endless_lease);
}

void LaggingHost::commit(const HostList& list) {
  if (machine_.could_be_replaced(list)) fit_lease_to(list);
  reached("host.commits_list");
  engine_.commit_host_list(encode(list, engine_.host_list_bytes_max()));
  note_own_change(list);
}

// A primary must be able to change its list on a full disk. Until the version is noted, which `tend` goes on trying, only its
// standbys can show that its folder was put back.
void LaggingHost::note_own_change(const HostList& list) try {
  look();
  note_version(list.version());
} catch (const std::runtime_error& error) {
  log_(concat("cannot record the new list of hosts yet: ", error.what()));
}

// The marks come first, since they may be on another disk than a full one.
void LaggingHost::note_version(uint64_t version) {
  if (engine_.has_history() && (state_.marked_version != version || !is_marked_)) {
    write_version_marks(engine_.handle().files().main(), version);
    state_.marked_version = version;
    is_marked_ = true;
  }
  record_.change([&](HostRecord& record) {
    record.list_version = version;
    if (engine_.has_history()) record.path_checksum = path_checksum_of(engine_);
    if (!state_.list) return;
    record.old_hosts.clear();
    record.old_terms.clear();
  });
  state_.record = record_.get();
}

// Whatever this host went on to commit would part its history further from the one that the operator chose last.
void LaggingHost::step_down_for(const Answer& rival) {
  reached("host.steps_down");
  const ScopeExit stop([&]() noexcept { engine_.stop_leading(); });
  log_("'" + rival.from + "' shows another primary, which may have been promoted later. " + demote({}));
  if (rival.latest_term() > engine_.last().term) unrecorded_yield_ = {engine_.last(), rival.latest_term()};
}

void LaggingHost::admit(const Name& standby) try {
  look();
  if (const std::optional<HostList> list = machine_.admit(state_, standby)) commit(*list);
} catch (const Error& error) {
  const std::string cause = concat("the primary cannot list '", standby, "': ", error.what());
  if (!state_.list || !hosts().has_peer(standby)) throw Refused(cause);
  log_(cause);  // only its address is out of date
}

void LaggingHost::found() {
  const HostList list{
      .term = std::max(engine_.last().term + 1, term_by_clock()), .changes = 1, .past = {}, .hosts = {}};
  engine_.set_lease_end(endless_lease);
  engine_.found(list.term, encode(list, engine_.host_list_bytes_max()));
  look();
  note_version(list.version());
}

void LaggingHost::check_may_be_promoted(bool accepts_loss) {
  engine_.check_may_lead();
  engine_.settle();
  look();
  forget_failed_promotion();
  machine_.check_may_be_promoted(state_, accepts_loss);
}

void LaggingHost::check_may_leave() {
  look();
  cluster::check_may_leave(state_);
}

// A standby records its promotion first, or files that were put back would deny it. A shut primary could free no room for that.
std::string LaggingHost::promote(bool accepts_loss, platform::Nanos asked_at) {
  check_may_be_promoted(accepts_loss);
  const HostList list = machine_.promote(state_, term_by_clock(), accepts_loss);
  const std::string bytes = encode(list, engine_.host_list_bytes_max());
  std::string text;
  const bool was_sure = HostMachine::is_sure(state_);
  try {
    if (!state_.leads) note_version(list.version());
    reached("host.promotes");
    prepare_to_open(list, std::max(asked_at, listening_.since().value_or(asked_at)));
    text = engine_.promote(list.term, bytes);
  } catch (const std::runtime_error&) {
    has_failed_promotion_ = was_sure && !engine_.confirms_alone() && engine_.last().term < list.term;
    try {
      forget_failed_promotion();
    } catch (const std::runtime_error& error) {
      log_(concat("cannot record yet that the promotion has failed: ", error.what()));
    }
    throw;
  }
  note_own_change(list);
  return text;
}

// No commit was ordered, so the files are as new as they were. While its version is noted, they look as if they had been put back.
void LaggingHost::forget_failed_promotion() {
  if (!has_failed_promotion_) return;
  is_marked_ = false;  // some of the marks may have been written
  note_version(hosts().version());
  has_failed_promotion_ = false;
}

// The commit that names the successor comes after the writers have stopped. So a host that has it has all the others.
std::string LaggingHost::demote(const Name& successor) {
  look();
  if (!successor.empty() && is_suspended()) throw Refused("this host is about to found a quorum");
  const std::optional<HostList> list =
      successor.empty() ? std::nullopt : std::optional(machine_.name_successor(state_, successor));
  state_.leads = false;
  if (is_suspended()) {
    engine_.shut_as_primary();
    record_.change([](HostRecord& record) { record.suspended_term.reset(); });
    engine_.allow_writes(false);  // so that they no longer wait
  } else {
    engine_.stop_writers();
  }
  if (list) commit(*list);
  return concat("This host is a standby now, with the commits up to ", engine_.stream_end(), ".");
}

std::string LaggingHost::remove(const std::string& name_or_address) {
  look();
  if (!machine_.knows_of(state_, name_or_address))
    throw Error(Errc::not_found, "there is no standby named '" + name_or_address + "'");
  if (state_.leads && state_.is_open) {
    commit(machine_.remove(state_, name_or_address));
  } else {
    record_.change([&](HostRecord& record) { record = machine_.remove_later(state_, name_or_address); });
  }
  return "'" + name_or_address +
         "' is forgotten, and must not be promoted. It comes back if its relay joins again.";
}

void LaggingHost::note_suspension() {
  record_.change([&](HostRecord& record) { record.suspended_term = engine_.last().term; });
}

void LaggingHost::seek_quorum() {
  if (engine_.confirms_alone()) note_suspension();
  if (is_suspended()) engine_.suspend();
  record_.change([](HostRecord& record) { record.seeks_quorum = true; });
}

void LaggingHost::stop_seeking_quorum() {
  if (!record_.get().seeks_quorum && !record_.get().suspended_term) return;
  if (is_suspended()) {
    engine_.resume();
    log_("no quorum was founded, and this relay has no --etcd, so this host confirms commits alone again");
  }
  record_.change([](HostRecord& record) {
    record.suspended_term.reset();
    record.seeks_quorum = false;
  });
}

}  // namespace wharf::cluster
