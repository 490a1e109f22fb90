// The part of WriteSet that moves its rows from memory to the scratch file.
#include <algorithm>

#include "base/fail.h"
#include "platform/process.h"
#include "txn/write_set.h"

namespace wharf::txn {
namespace {

constexpr uint64_t unchecked_bytes = 8 << 20;  // asking for the memory limit is slow
constexpr uint64_t held_share = 8;             // of that limit
constexpr uint64_t unspilled_share = 2;        // of that limit, since the program needs memory too
constexpr uint64_t cache_share = 4;            // of what is held
constexpr uint64_t cache_bytes_max = 64 << 20;
constexpr uint64_t room_for_others_bytes = 256 << 20;  // whose commits must go on

}  // namespace

// A transaction that fits in memory must not fail for the file's sake. So it stays there if the file cannot be written, or would
// take the room that the commit will need.
void WriteSet::spill_if_due(Bytes key, Bytes value) {
  const bool is_forced = std::exchange(until_look_, bytes_per_look) >= 0 || sometimes("txn.spill");
  if (spills_beside_ == nullptr) return;
  const uint64_t held = rows_.bytes_since(spill_ ? spill_->floor : rows_.bottom());
  if (held == 0 || (!is_forced && held <= std::max(held_bytes_max_, unchecked_bytes))) return;
  const uint64_t limit =
      is_forced ? UINT64_MAX : std::max(platform::memory_limit(), unchecked_bytes * held_share);
  const uint64_t share = is_forced ? 0 : limit / held_share;
  held_bytes_max_ = share;
  if (held <= share) return;

  const uint64_t all_bytes = held + (spill_ ? spill_->freed_bytes : 0);
  const bool fits_in_memory = all_bytes <= limit / unspilled_share;
  try {
    const uint64_t room = spills_beside_->disk_room();
    if (room < held + (fits_in_memory ? all_bytes : room_for_others_bytes))
      fail(Errc::no_space, spills_beside_->path(),
           "its disk has no room; free some, or split the transaction");
    spill(key, value, std::min(share / cache_share, cache_bytes_max));
    spill_->freed_bytes += held;
  } catch (const ScratchFile::Unreadable&) {
    until_look_ = 0;
    throw;
  } catch (const Error& error) {
    reached("txn.could_not_spill");
    if (fits_in_memory) {
      held_bytes_max_ = held + std::min(share, limit / unspilled_share - all_bytes);
      return;
    }
    until_look_ = 0;
    throw Error(error.code(), concat(error.what(), " (for the scratch file of a large transaction)"));
  }
}

// Oldest first.
std::vector<WriteSet::Marks> WriteSet::marks_in_memory() const {
  std::vector<Marks> all;
  for (const Mark* mark = marks_; mark != nullptr; mark = mark->earlier) {
    const State& state = mark->state;
    if (!all.empty() && state.id != 0 && state.id + all.back().count == all.back().last.id &&
        state.undo == all.back().last.undo) {
      ++all.back().count;
    } else {
      all.push_back({state, 1});
    }
  }
  std::ranges::reverse(all);
  return all;
}

// Nothing changes until all is on the disk, and nothing can fail from then on.
void WriteSet::spill(Bytes key, Bytes value, uint64_t cache_bytes) {
  std::vector<Bytes> lent{key, value, last_lent_};
  for (const Loan& loan : loans_) lent.insert(lent.end(), {loan.key, loan.value});
  const std::vector<Marks> marks = marks_in_memory();
  if (!spill_) spill_ = std::make_unique<Spill>(spills_beside_->path(), cache_bytes, rows_.bottom());
  spill_->marks.reserve(spill_->marks.size() + marks.size());
  std::vector<std::pair<WrittenRows*, WrittenRows::Spilled>> written;
  try {
    for (auto& [id, table] : tables_) {
      if (auto spilled = table.rows.write_out(spill_->file))
        written.emplace_back(&table.rows, std::move(*spilled));
    }
    spill_->file.sync_batch();
  } catch (...) {
    spill_->file.drop_batch();
    throw;
  }

  for (auto& [rows, spilled] : written) rows->adopt(std::move(spilled));
  spill_->marks.insert(spill_->marks.end(), marks.begin(), marks.end());
  marks_ = nullptr;
  row_undo_.last = nullptr;
  rows_.take_back_all_but(lent);
  spill_->floor = rows_.mark();
  ++version_;
  reached("txn.spilled");
}

}  // namespace wharf::txn
