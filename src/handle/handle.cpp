#include "handle/handle.h"

#include "files/overwriting.h"
#include "handle/again_if_expired.h"
#include "handle/settle.h"
#include "handle/standby.h"
#include "shared/confirmed.h"

namespace wharf {
namespace {

constexpr size_t idle_lanes_max = 64;

}  // namespace

Handle::Handle(const Location& location, const Options& options)
    : is_for_relay_(location.is_for_relay),
      session_(location, options),
      keeper_(log(), files(), session_.marks_for_checkpoints(), options.timeout.count()),
      idle_lanes_(idle_lanes_max, errors()) {
  lacked_membership_ = !await_membership(*this, location);
  lane();  // a handle always has a slot, so that it counts against the limit and shows in reports
}

// After a failure the main file stays marked in use, and the next opener recovers from the log.
Handle::~Handle() {
  const Deadline limit = deadline();
  bool flushed = false;
  try {
    outcomes_.finish();
    maintenance_.stop();
    flush_deferred(*this, limit);
    const std::optional<Error> doubt =
        caught([&] { acknowledge_deferred(*this, limit); }, Errc::outcome_unknown);
    flushed = !doubt;
    idle_lanes_.close();
    session_.close(keeper_, limit);
    if (doubt && !session_.is_main_file_whole()) throw Error(*doubt);
  } catch (...) {
    if (close_failure_ != nullptr) *close_failure_ = {std::current_exception(), flushed};
  }
}

void Handle::ReturnLane::operator()(Lane* lane) const noexcept {
  lane->unpin();
  lane->committer().end_exclusive();
  std::unique_ptr<Lane> idle(lane);
  if (lane->slot() < limits::slots_max)
    handle->idle_lanes_.put(std::move(idle), lane->slot(), lane->has_large_buffer());
}

Handle::LanePtr Handle::lane(SlotUse use) {
  std::unique_ptr<Lane> idle = idle_lanes_.take();
  if (idle) idle->committer().begin_work();
  return {(idle ? std::move(idle) : new_lane(use)).release(), ReturnLane{this}};
}

std::unique_ptr<Lane> Handle::cold_lane() {
  std::unique_ptr<Lane> lane = new_lane(SlotUse::counted);
  lane->ignore_hot_pages();
  return lane;
}

std::unique_ptr<Lane> Handle::new_lane(SlotUse use) {
  const Handover* handover = session_.is_frozen() ? nullptr : &session_.handover();
  return std::make_unique<Lane>(log(), files(), session_.marks(), handover, keeper_, liveness_futex_,
                                options(), is_for_relay_, use);
}

void Handle::check_files_after_flush() {
  if (Marks* const marks = session_.marks()) return marks->after_flush();
  const auto check = [&] {
    refuse_if_overwritten(region());
    check_files_hold(region(), files(), last_position);
  };
  if (const std::optional<Error> error = caught(check, Errc::incompatible, Errc::io))
    fail_outcome_unknown(path(), error->what());
  if (!session_.is_frozen()) session_.marks_for_checkpoints().note_generation();
}

void Handle::check_has_write_access() const {
  if (options().read_only) fail_read_only(path());
}

void Handle::check_writable() const {
  check_has_write_access();
  if (const WriteGate gate(log()); !gate.is_open()) gate.await_open(gate.tenure(), deadline());
}

LogPosition Handle::ordered() const {
  return region()->log.indexed.load();
}

LogPosition Handle::durable() const {
  return region()->flush.durable.load();
}

LogPosition Handle::confirmed() const {
  return wharf::confirmed(region()).position;
}

bool Handle::is_being_rewritten() const {
  if (is_node(region())) log().catch_up();
  return is_node(region()) && !may_show(region(), wharf::confirmed(region()), is_for_relay_);
}

// An onlooker sees a commit only once it is in the files, and a session may have ordered it long before.
Finding Handle::ask_history(const std::function<Finding(const History&)>& ask) {
  bool may_lack_some = false;
  if (Lookout* const lookout = files().lookout()) {
    may_lack_some = lookout->has_session();
    lookout->catch_up();
    may_lack_some = may_lack_some || lookout->has_session();
  }
  return again_if_expired([&] {
    LanePtr reader, ordered_reader;
    const auto pages = [&]() -> PageReader& {
      if (!reader) (reader = brief_lane())->pin(Start::durable);
      return *reader;
    };
    const auto ordered_pages = [&]() -> PageReader* {
      if (ordered_reader) return &*ordered_reader;
      LanePtr pinned = brief_lane();
      if (caught([&] { pinned->pin(Start::ordered); }, Errc::not_primary))
        return nullptr;  // it is being rewritten
      return &*(ordered_reader = std::move(pinned));
    };
    return ask(History(region(), pages, may_lack_some, ordered_pages));
  });
}

Finding Handle::find(Ticket ticket) {
  return ask_history([&](const History& history) { return outcomes_.find(history, ticket); });
}

Finding Handle::find_with_nonce(Ticket ticket) {
  return ask_history([&](const History& history) {
    Finding found = outcomes_.find(history, ticket);
    found.point = history.with_nonce(found.point);
    return found;
  });
}

void Handle::await_commit_after(LogPosition position, platform::Nanos longest) {
  if (awaits_relay(region())) return await_confirmed_past(region(), position, longest);
  await_flush_past(region(), position, longest);
}

void Handle::give_up_kept_log() {
  while (keeper_.trim_all(deadline())) {
  }
}

// Work goes on through a ban on writes, and rests on its commits being in the main file once this returns.
void Handle::checkpoint(const Deadline& deadline) {
  check_has_write_access();
  if (awaits_relay(region()) && !WriteGate(log()).is_shut()) {
    const auto await = [&] { lane()->committer().await_durable(ordered(), deadline); };
    if (const std::optional<Error> error = caught(await, Errc::outcome_unknown))
      fail(Errc::busy, path(), "cannot be checkpointed until its last commits are confirmed (", error->what(),
           ")");
  }
  keeper_.checkpoint(deadline);
}

std::unique_ptr<Placer> Handle::placer() {
  return std::make_unique<Placer>(log(), files(), session_.marks_for_checkpoints(), keeper_,
                                  options().timeout.count());
}

Packer Handle::packer(Packer::Caller caller) {
  caller.is_alone = [this] { return session_.is_alone(); };
  return {log(), files(), session_.marks_for_checkpoints(), keeper_, std::move(caller)};
}

bool Handle::has_snapshot_before(LogPosition position) const {
  return !find_snapshots(region(), files().main_reader(), no_position, position).empty();
}

}  // namespace wharf
