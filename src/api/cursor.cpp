#include "api/for_bindings.h"
#include "api/state.h"

namespace wharf {
namespace {

txn::WorkspaceCursor& open(const std::unique_ptr<Cursor::State>& state) {
  if (!state) fail_ended("cursor");
  if (state->owner == nullptr) fail_ended("cursor's transaction");
  if (state->owner->engine->inherited()) fail_inherited("cursor", *state->owner->engine);
  return state->cursor;
}

txn::WorkspaceCursor& on_row(const std::unique_ptr<Cursor::State>& state) {
  txn::WorkspaceCursor& cursor = open(state);
  if (!cursor.valid()) {
    fail(Errc::invalid_argument, state->owner->engine->handle().path(),
         "the cursor is on no row; move it to one first, and check the result");
  }
  return cursor;
}

}  // namespace

Range Range::prefix(Bytes prefix) {
  return {std::string(prefix), txn::prefix_end(prefix)};
}

Cursor::State::State(Snapshot::State& of_owner, Table table, Range range)
    : owner(&of_owner),
      next(owner->cursors),
      link(&owner->cursors),
      cursor(*owner->workspace, table, std::move(range)) {
  if (next != nullptr) next->link = &next;
  *link = this;
}

void Cursor::State::detach() noexcept {
  if (owner == nullptr) return;
  if (!owner->engine->inherited()) std::destroy_at(&cursor);
  *link = next;
  if (next != nullptr) next->link = link;
  owner = nullptr;
}

uint64_t count_rows(Cursor& cursor, const std::function<void()>& go_on) {
  constexpr uint64_t steps_per_call = 256;
  uint64_t count = 0, steps = 0;
  for (bool is_on_row = cursor.first(); is_on_row; is_on_row = cursor.next()) {
    count += 1 + open(Cursor::State::behind(cursor)).skip_rows();
    if (++steps % steps_per_call == 0) go_on();
  }
  return count;
}

bool step_while(Cursor& cursor, bool is_backward, const std::function<bool(Bytes, Bytes)>& visit) {
  return open(Cursor::State::behind(cursor))
      .step_while(is_backward ? tree::Direction::backward : tree::Direction::forward, visit);
}

Cursor::Cursor(std::unique_ptr<State> state) : state_(std::move(state)) {}
Cursor::Cursor(Cursor&&) noexcept = default;
Cursor& Cursor::operator=(Cursor&&) noexcept = default;
Cursor::~Cursor() = default;

bool Cursor::first() {
  return open(state_).seek("");
}

bool Cursor::last() {
  return open(state_).seek_before(std::nullopt);
}

bool Cursor::seek(Bytes key) {
  return open(state_).seek(key);
}

bool Cursor::seek_before(Bytes key) {
  return open(state_).seek_before(key);
}

bool Cursor::next() {
  return open(state_).step(tree::Direction::forward);
}

bool Cursor::previous() {
  return open(state_).step(tree::Direction::backward);
}

bool Cursor::valid() const {
  return state_ && state_->owner != nullptr && state_->cursor.valid();
}

Bytes Cursor::key() const {
  return on_row(state_).key();
}

Bytes Cursor::value() {
  return on_row(state_).value();
}

void Cursor::value_into(ValueSink& sink) {
  on_row(state_).value_into(sink);
}

}  // namespace wharf
