#include "txn/interactive.h"

#include "api/state.h"
#include "platform/faults.h"
#include "txn/forward/routes.h"

namespace wharf {
namespace {

txn::Workspace& open_workspace(const std::shared_ptr<Snapshot::State>& state) {
  if (!state || !state->open) fail_ended("transaction");
  if (state->engine->inherited()) fail_inherited("transaction", *state->engine);
  platform::expect_faults();
  return *state->workspace;
}

txn::Interactive& interactive(const std::shared_ptr<Snapshot::State>& state) {
  txn::Workspace& workspace = open_workspace(state);
  if (!workspace.is_observed()) fail_ended("transaction");  // another was assigned to it
  return static_cast<txn::Interactive&>(*workspace.kept_observer());
}

txn::Interactive& without_cursors(const std::shared_ptr<Snapshot::State>& state) {
  txn::Interactive& result = interactive(state);
  while (state->cursors != nullptr) state->cursors->detach();
  return result;
}

}  // namespace

InteractiveTransaction::InteractiveTransaction(Transaction begun,
                                               std::function<std::chrono::nanoseconds()> more_time)
    : Transaction(std::move(begun)) {
  txn::Workspace& workspace = open_workspace(state_);
  if (workspace.mode() == txn::Mode::reading || state_->in_update || workspace.is_observed() ||
      state_->cursors != nullptr || !workspace.reads().keys.empty() || !workspace.writes().tables().empty()) {
    fail(Errc::invalid_argument, workspace.handle().path(),
         "an interactive transaction is made from an unused one, and not in the body of update");
  }
  txn::Interactive::begin(*state_->engine, workspace, std::move(more_time));
}

void InteractiveTransaction::set_kind(uint64_t kind) {
  interactive(state_).set_kind(kind);
}

void InteractiveTransaction::note_step(uint64_t code) {
  interactive(state_).note_step(code);
}

void InteractiveTransaction::mean_to_write() {
  interactive(state_).mean_to_write();
}

void InteractiveTransaction::let_reader_move() {
  interactive(state_).let_reader_move();
}

void InteractiveTransaction::mark() {
  interactive(state_).mark();
}

bool InteractiveTransaction::secure() {
  txn::Interactive& transaction = interactive(state_);
  return txn::forward::take_step(*state_->engine, [&] { return transaction.secure(true); });
}

bool InteractiveTransaction::secure_for_commit() {
  txn::Interactive& transaction = interactive(state_);
  return txn::forward::take_step(*state_->engine, [&] { return transaction.secure(false); });
}

void InteractiveTransaction::lock(Table table, Bytes key) {
  interactive(state_).lock(table, key);
}

void InteractiveTransaction::lock_everything() {
  interactive(state_).lock_everything();
}

void InteractiveTransaction::unlock() {
  interactive(state_).unlock();
}

void InteractiveTransaction::retract() {
  without_cursors(state_).retract();
}

bool InteractiveTransaction::advance() {
  txn::Interactive& transaction = without_cursors(state_);
  return txn::forward::take_step(*state_->engine, [&] { return transaction.advance(); });
}

void InteractiveTransaction::restart() {
  without_cursors(state_).restart();
}

bool InteractiveTransaction::make_exclusive() {
  txn::Interactive& transaction = without_cursors(state_);
  return state_->engine->watch([&] { return transaction.make_exclusive(); });
}

Ticket InteractiveTransaction::commit_and_tell(const std::function<void()>& when_unlocked) {
  interactive(state_).tell_of_ending(when_unlocked);
  return commit_and_end(state_, txn::Wait::until_durable);
}

void InteractiveTransaction::treat_reads(Table table, Reads treatment) {
  interactive(state_).treat_reads(table, treatment);
}

std::optional<std::string> InteractiveTransaction::get_committed(Table table, Bytes key) {
  return open_workspace(state_).get_committed(table, key);
}

bool InteractiveTransaction::keep_highest(Table table, Bytes key, size_t number_bytes) {
  return interactive(state_).keep_highest(table, key, number_bytes);
}

std::optional<uint64_t> InteractiveTransaction::draw_number(Table table, uint64_t floor) {
  txn::Interactive& transaction = interactive(state_);
  state_->workspace->open(table);
  return transaction.draw_number(table, floor);
}

void InteractiveTransaction::note_repeat(bool showed_the_same) {
  if (txn::Habit* const habit = interactive(state_).habit()) habit->note_repeat(showed_the_same);
}

bool InteractiveTransaction::is_steady() {
  const txn::Habit* const habit = interactive(state_).habit();
  return habit != nullptr && habit->is_steady();
}

}  // namespace wharf
