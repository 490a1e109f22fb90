#include "txn/locks/locker.h"

#include <utility>

#include "shared/backoff.h"
#include "txn/workspace.h"

namespace wharf::txn {
namespace {

// Further ones are widened to their tables.
constexpr size_t exact_locks_max = 96;
// With more reads than this, one that has not been known to write is taken for a report.
constexpr size_t tentative_reads_max = 32;
constexpr platform::Nanos early_run_wait_max = 4 * platform::millisecond;  // for each that is ahead
// More and more go side by side, since one at a time they would meet no conflict to learn from.
constexpr uint64_t early_runs_per_rival = 8;
constexpr platform::Nanos early_run_nap = 200 * platform::microsecond;

}  // namespace

std::span<const Lock> Locker::granted() const {
  return std::span(locks_).first(std::max(holder_.granted(), remote_.granted()));
}

void Locker::want(const Lock& lock) {
  const bool is_covered =
      std::any_of(locks_.rbegin(), locks_.rend(), [&](const Lock& had) { return had.covers(lock); });
  if (is_covered || locks_.size() + 1 >= LockSeat::locks_max) return;
  route_.note_new_lock(lock, granted());
  locks_.push_back(locks_.size() < exact_locks_max ? lock : lock.whole_table());
}

bool Locker::want_to_read(Lock lock) {
  const bool is_safe = std::ranges::any_of(granted(), [&](const Lock& had) { return had.covers(lock); });
  lock.set_mode(route_.mode_to_read(lock));
  if (!is_safe && keeps_view()) route_.note_read_before_writing(lock);
  want(lock);
  return !is_safe;
}

void Locker::want_to_write(const Lock& lock) {
  has_written_ = is_writer_ = true;
  if (std::exchange(has_stayed_, false)) table_.contests().note_deadlock(route_.read_later());
  route_.note_write(lock);
  want(lock);
}

// A crowd that starts at once would all meet the conflict from which one of them could have learnt. Returns whether it waited.
bool Locker::start_slowly() {
  const uint64_t others = route_.join_early_runs();
  if (others == 0) return false;
  const uint64_t goal = kind()->runs() + others;
  const Deadline deadline(static_cast<platform::Nanos>(others) * early_run_wait_max);
  const auto may_go = [&] {
    const uint64_t runs = kind()->runs();
    return !kind()->is_young() || runs + runs / early_runs_per_rival >= goal || deadline.passed();
  };
  for (Backoff backoff(early_run_nap); !may_go();) backoff.sleep(deadline);
  return true;
}

bool Locker::prepare_first_result() {
  if (!keeps_view() || kind() == nullptr) return false;
  const bool has_waited = start_slowly();
  const size_t before = locks_.size();
  const TableSet tables = kind()->read_later(), contested = tables & table_.contests().contested();
  // With one sole table the kind runs one at a time anyway.
  ((contested & kind()->written()).empty() ? contested : tables).for_each([&](uint32_t number) {
    Lock whole = Lock::of_range(table_.numbers().table_of(number), {}, Lock::Mode::shared);
    whole.set_mode(route_.mode_to_read(whole));
    want(whole);
  });
  return has_waited || locks_.size() > before;
}

void Locker::want_everything() {
  has_written_ = is_writer_ = true;
  locks_.emplace_back();
}

bool Locker::is_worth_locking(size_t reads) {
  if (is_writer_) return true;
  Habit* const known = route_.habit();
  const bool may_write = known != nullptr && known->has_written();
  if (has_lost_locks() ||
      (!may_write && (reads > tentative_reads_max || holder_.has_given_up() || remote_.has_given_up()))) {
    if (known != nullptr && !may_write) known->note_long_reader();
    goes_without_ = true;
  }
  return !goes_without_ && (known == nullptr || !known->only_reads());
}

bool Locker::give_up_if_reader() {
  if (is_writer_ || (may_move_ && route_.has_always_led_to_writes())) return false;
  release();
  has_stayed_ = true;
  return goes_without_ = true;
}

// A step that has seldom run may be followed by anything.
Outlook Locker::outlook() const {
  Outlook outlook = route_.outlook();
  if (const Habit* const known = route_.habit(); known != nullptr && known->is_unfamiliar()) {
    const TableSet contested = table_.contests().contested();
    outlook.later |= {contested, contested};
  }
  return outlook;
}

void Locker::acquire(Workspace& workspace, bool will_show, const MoreTime& more_time) {
  const Habit* const known = route_.habit();
  const LockHolder::Terms terms{.outlook = will_show ? outlook() : Outlook{},
                                .will_show = will_show,
                                .is_writer = is_writer_,
                                .may_only_read = !is_writer_ && (known == nullptr || !known->has_written()),
                                .is_novice = known != nullptr && known->is_novice(),
                                .thread = platform::thread_tag(),
                                .wait_min = platform::second};
  if (workspace.forwarding().is_on) return remote_.acquire(workspace, terms, more_time);
  holder_.ask(terms, workspace.lane().slot(), more_time);
  holder_.await_grant();
}

void Locker::drop_everything() {
  release();
  if (!locks_.empty() && locks_.back().is_everything()) locks_.pop_back();
}

void Locker::end() noexcept {
  holder_.end();
  remote_.end();
  route_.end(has_written_);
  locks_.clear();
  has_written_ = is_writer_ = may_move_ = has_stayed_ = goes_without_ = false;
}

}  // namespace wharf::txn
