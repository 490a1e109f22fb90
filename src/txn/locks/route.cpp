#include "txn/locks/route.h"

#include <utility>

namespace wharf::txn {
namespace {

// A step's first runs are told apart, so that the second of two reads is known to be the last. Later ones are a loop.
constexpr uint64_t runs_told_apart = 3;
constexpr size_t steps_max = 128;

uint64_t name_of(uint64_t kind, uint64_t code, uint64_t run) {
  return ((kind * 0x9E3779B97F4A7C15 ^ code) * 0xD6E8FEB86659FD93 + 2 * run) | 1;
}

}  // namespace

void Route::add_step(uint64_t code, uint64_t name, bool is_repeat) {
  if (steps_.size() == steps_max) return;
  latest_ = steps_.size();
  steps_.push_back({code, &habits_.of(name), is_repeat});
  if (!is_repeat) habit_ = steps_.back().habit;
}

void Route::set_kind(uint64_t kind) {
  if (kind == 0) return;
  add_step(0, kind_ = kind, false);
  kind_habit_ = habit_;
}

void Route::note_step(uint64_t code) {
  has_later_steps_ = true;
  uint64_t runs = 0;
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].code != code) continue;
    if (runs++ == 0) habit_ = steps_[index].habit;
    if (runs == runs_told_apart) return void(latest_ = index);
  }
  add_step(code, name_of(kind_, code, runs), runs != 0);
}

bool Route::has_always_led_to_writes() const {
  if (kind_habit_ == nullptr) return !has_later_steps_;
  return std::ranges::all_of(steps_,
                             [](const Step& step) { return step.is_repeat || step.habit->has_written(); });
}

uint64_t Route::join_early_runs() {
  if (is_early_run_ || !kind_habit_->is_young()) return 0;
  is_early_run_ = true;
  return kind_habit_->add_early_run();
}

Lock::Mode Route::mode_to_read(const Lock& lock) const {
  const Habit* const known = habit();
  const bool may_write =
      known != nullptr && (known->is_novice() || known->written().has(numbers_.number_of(lock.table())));
  return may_write ? Lock::Mode::sole : Lock::Mode::shared;
}

void Route::note_read_before_writing(const Lock& lock) {
  if (shown_ != 0) read_later_ |= TableSet::of(numbers_.number_of(lock.table()));
}

void Route::note_write(const Lock& lock) {
  if (steps_.empty()) return;
  if (kind_habit_ != nullptr) kind_habit_->note_read_later(std::exchange(read_later_, {}));
  const uint32_t table = numbers_.number_of(lock.table());
  for (auto step = steps_.rbegin(); step != steps_.rend() && !step->written.has(table); ++step) {
    step->written |= TableSet::of(table);
    step->habit->note_write(TableSet::of(table));
  }
}

// A novice's modes are not those that it will have, a header is seldom written again, and a lock that had to be made sole will be
// so from the start next time.
void Route::note_new_lock(const Lock& lock, std::span<const Lock> held) {
  Lock shared = lock;
  shared.set_mode(Lock::Mode::shared);
  if (shown_ == 0 || lock.is_header() ||
      std::ranges::any_of(held, [&](const Lock& had) { return had.covers(shared); }))
    return;
  Outlook& seen = steps_[shown_ - 1].seen;
  const uint32_t number = numbers_.number_of(lock.table());
  const bool is_written = habit_->written().has(number);
  seen.later.add(number, lock.mode() == Lock::Mode::sole && is_written);
  for (const Lock& other : held) {
    if (other.table() == lock.table() && !other.is_header())
      seen.directions |= Outlook::direction_bit(other, lock);
  }
}

Outlook Route::outlook() const {
  return steps_.empty() ? Outlook{} : steps_[latest_].habit->outlook();
}

void Route::note_shown() {
  shown_ = steps_.size();
}

void Route::end(bool has_written) noexcept {
  Outlook seen;
  const bool is_sampled = !steps_.empty() && ++endings_ % Habit::endings_per_sample == 0;
  for (auto step = steps_.rbegin(); step != steps_.rend(); ++step) {
    seen.later |= step->seen.later;
    seen.directions |= step->seen.directions;
    if (is_sampled) step->habit->note_sample();
    step->habit->note_ending(has_written, seen);
  }
  if (std::exchange(is_early_run_, false)) kind_habit_->remove_early_run();
  steps_.clear();
  kind_ = latest_ = shown_ = 0;
  kind_habit_ = habit_ = nullptr;
  has_later_steps_ = false;
  read_later_ = {};
}

}  // namespace wharf::txn
