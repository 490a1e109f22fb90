// What all processes have learnt about interactive transactions: what follows each step of a program, and which tables are
// fought over.
//
// Anyone writes any of it, one word at a time. It only chooses what is locked and when, so a lost or mixed update costs a wait
// or a conflict.
#pragma once

#include "txn/locks/lock.h"
#include "txn/locks/table_set.h"

namespace wharf::txn {

// What a transaction may yet lock, beyond what it has.
struct Outlook {
  // For a lock in a table in which it has one already.
  static uint64_t direction_bit(const Lock& held, const Lock& wanted) {
    return uint64_t{1} << ((wanted.table() & ~1U) + (wanted.is_before(held) ? 1 : 0)) % 64;
  }

  Uses later;
  uint64_t directions = 0;
  uint64_t step = 0;  // names the step that it is at
};

// Of the transactions that have come to one step of a program.
class alignas(64) Habit {
 public:
  // Until it has shown which tables it writes, it locks all as if it did.
  bool is_novice() const { return writers_.get() < runs_to_learn; }
  uint64_t runs() const { return writers_.get() + readers_.get(); }  // the first ones
  bool is_unfamiliar() const { return runs() < runs_to_foresee; }
  // Of a kind's first runs, those that are under way. One that dies stays counted.
  bool is_young() const { return runs() < runs_remembered; }
  uint64_t add_early_run() { return std::min(early_runs_.add_and_get(1) - 1, runs_remembered); }
  void remove_early_run() { early_runs_.add(-1); }
  bool has_written() const { return !written().empty(); }
  bool only_reads() const { return !has_written() && readers_.get() >= runs_remembered; }
  void note_long_reader() { readers_.set(runs_remembered); }
  TableSet written() const { return written_.get(); }  // in this step, or after it
  void note_write(const TableSet& tables) { written_.add(tables); }
  // Of a kind: what its writers have read between their first result and their first write.
  TableSet read_later() const { return read_later_.get(); }
  void note_read_later(const TableSet& tables) { read_later_.add(tables); }
  Outlook outlook() const { return {later_.get() |= earlier_.get(), directions_.get(), step_.get()}; }

  // For one ending in so many. What has not followed for a whole age is forgotten, such as the ways of empty tables.
  static constexpr uint64_t endings_per_sample = 16;
  void note_sample() {
    const uint64_t samples = samples_.add_and_get(1);
    if (samples < first_age || !(std::has_single_bit(samples) || samples % longest_age == 0)) return;
    earlier_.set(later_.get());
    later_.set({});
  }

  void note_ending(bool wrote, const Outlook& seen) {
    later_.add(seen.later);
    if (const uint64_t known = directions_.get(); (seen.directions & ~known) != 0)
      directions_.set(known | seen.directions);
    count(wrote ? writers_ : readers_, runs_remembered);
  }

  bool is_steady() const { return same_repeats_.get() >= repeats_to_trust && other_repeats_.get() == 0; }
  void note_repeat(bool is_same) { count(is_same ? same_repeats_ : other_repeats_, repeats_to_trust); }

 private:
  friend class Habits;
  static constexpr uint64_t runs_to_learn = 2, runs_to_foresee = 8, runs_remembered = 64,
                            repeats_to_trust = 64;
  static constexpr uint64_t first_age = 8, longest_age = 4096;  // in samples

  // A count stops at its limit, so that its cache line stays shared.
  static void count(platform::Counter& counter, uint64_t limit) {
    if (counter.get() < limit) counter.add();
  }

  platform::Counter step_;
  platform::Counter writers_, readers_, early_runs_;
  platform::Counter same_repeats_, other_repeats_;
  platform::Counter directions_;
  SharedTableSet written_, read_later_;
  SharedUses later_, earlier_;  // in this age, and in the last
  platform::Counter samples_;
};

class Habits {
 public:
  // A new step takes the place of a neighbour that has seldom run. `step` is not 0.
  Habit& of(uint64_t step) {
    const auto first = static_cast<uint32_t>(step * 0x9E3779B97F4A7C15 >> 32);
    const auto runs = [](const Habit& habit) { return habit.step_.get() == 0 ? 0 : 1 + habit.runs(); };
    Habit* least = &habits_[first % habits_.size()];
    for (uint32_t next = 0; next < neighbours; ++next) {
      Habit& habit = habits_[(first + next) % habits_.size()];
      if (habit.step_.get() == step) return habit;
      if (runs(habit) < runs(*least)) least = &habit;
    }
    least->step_.set(step);
    for (platform::Counter* count :
         {&least->writers_, &least->readers_, &least->early_runs_, &least->same_repeats_,
          &least->other_repeats_, &least->directions_, &least->samples_})
      count->set(0);
    least->written_.set({});
    least->read_later_.set({});
    least->later_.set({});
    least->earlier_.set({});
    return *least;
  }

 private:
  static constexpr uint32_t neighbours = 8;

  std::array<Habit, 2048> habits_;
};

// Of some locks in tables whose rows are locked in no one order.
struct Heat {
  bool is_cold() const { return has_cold && !has_hot; }
  Heat operator|(Heat other) const { return {has_hot || other.has_hot, has_cold || other.has_cold}; }

  bool has_hot = false, has_cold = false;
};

// The tables in which a deadlock is likely enough to be worth avoiding.
class Contests {
 public:
  // Kinds that no longer run into each other get their freedom back after so many transactions.
  static constexpr uint64_t tickets_remembered = 1 << 20;

  TableSet contested() const { return contested_.get(); }

  // Whether two transactions could deadlock. Each set has the tables in which one holds locks that the other may yet want.
  bool are_dangerous(const TableSet& ours, const TableSet& theirs, bool is_either_cold) const {
    const TableSet one = ours & contested(), other = theirs & contested();
    if (one.empty() || other.empty()) return false;
    return (one | other).has_several() || (!is_either_cold && !(one & tangled_.get()).empty());
  }

  // In one table a deadlock needs each to want just the row that the other has. So it is rare unless both rows are hot.
  // This notes a lock there, and says how hot its row is.
  Heat note_lock(const Lock& lock, uint32_t table, uint64_t ticket) {
    if (!tangled_.get().has(table)) return {};
    if (!lock.is_key()) return {.has_hot = true};
    platform::Counter& locked_at = locked_at_[(lock.key_hash() >> 1) % locked_at_.size()];
    const bool is_recent = locked_at.get() + tickets_while_hot > ticket;
    locked_at.set(ticket);
    const bool is_hot =
        is_recent || cold_deadlocks_.get() * tickets_per_cold_deadlock > ticket % tickets_remembered;
    return {.has_hot = is_hot, .has_cold = !is_hot};
  }
  void note_cold_deadlock() { cold_deadlocks_.add(); }

  void note_wait(uint32_t table, uint64_t ticket) {
    if (contested().has(table)) return;
    if (waits_[table].add_and_get(1) > ticket % tickets_remembered / tickets_per_wait)
      contested_.add(TableSet::of(table));
  }
  void note_deadlock(const TableSet& tables) { contested_.add(tables); }
  // Its rows are locked in no one order.
  void note_tangle(uint32_t table) { tangled_.add(TableSet::of(table)), note_deadlock(TableSet::of(table)); }

  void forget() {
    contested_.set({});
    tangled_.set({});
    cold_deadlocks_.set(0);
    for (platform::Counter& waits : waits_) waits.set(0);
  }

 private:
  // A deadlock takes a wait in each of its tables, so below this rate it is rare enough.
  static constexpr uint64_t tickets_per_wait = 4096;
  static constexpr uint64_t tickets_while_hot = 1024;
  // While there are more, as where one row is in every transaction, all rows count as hot.
  static constexpr uint64_t tickets_per_cold_deadlock = 50'000;

  alignas(64) SharedTableSet contested_;
  SharedTableSet tangled_;
  platform::Counter cold_deadlocks_;
  alignas(64) std::array<platform::Counter, TableSet::numbers> waits_;
  std::array<platform::Counter, 8192> locked_at_;  // a ticket, by a key's hash
};

}  // namespace wharf::txn
