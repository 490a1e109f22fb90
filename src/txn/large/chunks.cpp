#include "txn/large/chunks.h"

#include <algorithm>
#include <mutex>

#include "base/fail.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "commit/commit_loop.h"
#include "history/epoch_opener.h"

namespace wharf::txn {
namespace {

constexpr platform::Nanos room_max = platform::millisecond;

}  // namespace

void CommitRuns::add(WriteGate::Tenure tenure, CommitNumber number) {
  const std::lock_guard lock(mutex_);
  if (runs_.front().tenure != tenure || runs_.front().end != number) {
    std::shift_right(runs_.begin(), runs_.end(), 1);
    runs_.front() = {tenure, number, number};
  }
  ++runs_.front().end;
}

CommitNumber CommitRuns::last_after(WriteGate::Tenure tenure, CommitNumber number) const {
  const std::lock_guard lock(mutex_);
  const auto has_next = [&](const Run& run) {
    return run.tenure == tenure && run.begin <= number + 1 && number + 1 < run.end;
  };
  for (const Run* run = nullptr; (run = std::ranges::find_if(runs_, has_next)) != runs_.end();)
    number = run->end - 1;
  return number;
}

// If others are committing, they get at least as long as the last chunk took. Alone, there is no pause.
void Chunker::leave_room() {
  const auto others_committed = [&] {
    return last_commit_ && handle_.log().region()->log.indexed.point().commit != *last_commit_;
  };
  if (!has_company_ && !others_committed()) return;
  const platform::Nanos owed = room_owed_ - (platform::now() - last_ended_at_);
  if (owed > 0) platform::sleep_for(owed);
  has_company_ = others_committed();
}

void Chunker::owe_most_room() {
  room_owed_ = room_max;
}

Deadline Chunker::deadline() const {
  const platform::Nanos spent = held_up_before_ ? call_.held_up() - *held_up_before_ : 0;
  return call_.for_step(std::max<platform::Nanos>(patience_ - spent, 0));
}

void Chunker::check_interrupt() const {
  call_.check_interrupted(handle_.path(), "a large transaction to be written");
}

LogPosition Chunker::commit(Lane& lane, const std::function<void(Chunk&)>& work, bool at_once) {
  if (has_company_ && !at_once) lane.committer().keep_lead_of_zeros();
  if (!at_once) leave_room();
  check_interrupt();
  if (call_.held_up() != 0) ExclusiveGate::ask_for_respite(handle_.log().region());
  lane.committer().pass_admission();  // or it would wait for the whole crowd before each chunk
  uint32_t budget = sometimes("txn.tiny_chunk") ? 1 : budget_pages();
  platform::Nanos built_from = 0;
  EpochOpener epoch_opener;
  const auto build = [&](PageEditor& pages) {
    built_from = platform::now();
    Chunk chunk(pages, budget);
    work(chunk);
    epoch_opener.finish_build(lane.committer());
    return true;
  };
  Draft& draft = lane.committer().draft();
  bool stretched = false;
  const ScopeExit unstretch([&]() noexcept { draft.stretch(false); });
  const auto shrink = [&] {
    if (stretched) {
      fail(Errc::limit_exceeded, handle_.path(), "one row needs more changes than a commit can hold; ",
           "use shorter keys, or a larger Geometry::segment_bytes");
    }
    reached("txn.chunk_overflowed");
    draft.stretch(stretched = budget == 0);
    budget /= 2;
  };
  // Waiting for room in a small staging buffer keeps flushes short for others. Alone, it only costs a sync for each chunk.
  const uint64_t staging_bytes =
      last_commit_ && !has_had_company_ ? handle_.log().region().header().segment_bytes / 2 : 0;
  const CommitNumber own_before = lane.committer().number();
  const std::optional<LogPosition> end =
      order_edits(lane.committer(), build, deadline(), shrink, staging_bytes);
  last_ended_at_ = platform::now();
  room_owed_ = std::min(last_ended_at_ - built_from, room_max);
  INVARIANT(end);
  has_had_company_ |= last_commit_ && lane.committer().number() > *last_commit_ + 1;
  last_commit_ = lane.committer().number();
  // A chunk with no edits orders nothing, and leaves the number of the lane's last commit.
  if (record_ != nullptr && *last_commit_ != own_before)
    record_->add(lane.committer().tenure(), *last_commit_);
  reached("txn.chunk_ordered");
  return end.value();
}

}  // namespace wharf::txn
