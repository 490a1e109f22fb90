// The steps that one transaction has made. It looks up what usually follows each, and as it ends adds what did follow.
#pragma once

#include <vector>

#include "platform/process.h"
#include "txn/locks/habits.h"

namespace wharf::txn {

class Route {
 public:
  Route(Habits& habits, TableNumbers& numbers) : habits_(habits), numbers_(numbers) {}

  void set_kind(uint64_t kind);  // which names its first step
  void note_step(uint64_t code);
  Habit* kind() const { return kind_habit_; }
  // Of all the runs of the latest step's code. Null if it has no kind.
  Habit* habit() const { return kind_habit_ != nullptr ? habit_ : nullptr; }
  bool has_later_steps() const { return has_later_steps_; }
  bool has_always_led_to_writes() const;  // after each of its steps, an earlier transaction has written
  uint64_t
  join_early_runs();  // how many of its kind's first runs are under way before it. 0 at a second call

  Lock::Mode mode_to_read(const Lock& lock) const;
  void note_read_before_writing(const Lock& lock);
  const TableSet& read_later() const { return read_later_; }  // than its first result, and before any write
  void note_write(const Lock& lock);
  void note_new_lock(const Lock& lock, std::span<const Lock> held);
  Outlook outlook() const;  // once the latest step has its locks
  void note_shown();
  void end(bool has_written) noexcept;

 private:
  struct Step {
    uint64_t code;
    Habit* habit;
    bool is_repeat;
    TableSet written{};  // in it, or since
    Outlook seen{};      // from its result until the next one's
  };

  void add_step(uint64_t code, uint64_t name, bool is_repeat);

  Habits& habits_;
  TableNumbers& numbers_;
  uint64_t kind_ = 0;
  Habit* kind_habit_ = nullptr;
  Habit* habit_ = nullptr;
  std::vector<Step> steps_;
  size_t latest_ = 0;
  size_t shown_ = 0;  // so many of the steps
  bool has_later_steps_ = false;
  bool is_early_run_ = false;
  TableSet read_later_;
  uint64_t endings_ = platform::random_u64();
};

}  // namespace wharf::txn
