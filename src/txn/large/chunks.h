// Long work, done as many short commits with room for other committers between them.
#pragma once

#include <array>

#include "handle/handle.h"

namespace wharf::txn {

// An editor that reports less room than the commit has, so that work sized by pages_left() stays short.
// Going somewhat past it is allowed.
class Chunk final : public PageEditor {
 public:
  static constexpr uint32_t rows_max = 1024;

  Chunk(PageEditor& pages, uint32_t budget_pages)
      : PageEditor(pages.body_bytes(), pages.path()),
        pages_(pages),
        floor_(pages.pages_left() - std::min(budget_pages, pages.pages_left())) {}

  PageRef read(PageId id) override { return held_.emplace_back(pages_.read(id)); }
  void read_into(PageId id, MutableBytes body) override { pages_.read_into(id, body); }
  void prefetch(PageId first, uint32_t count) override { pages_.prefetch(first, count); }
  char* edit(PageId id) override { return pages_.edit(id); }
  char* create(PageId id) override { return pages_.create(id); }
  uint32_t pages_left() const override { return std::max(pages_.pages_left(), floor_) - floor_; }
  uint32_t lacking_room(PageId id) override { return pages_.lacking_room(id); }
  PageId storable_from(PageId first, uint32_t count) override { return pages_.storable_from(first, count); }
  Scratch& scratch() override { return pages_.scratch(); }

  PageEditor& whole_commit() { return pages_; }

 private:
  PageEditor& pages_;
  uint32_t floor_;
  std::vector<PageRef> held_;  // so what a rehearsal reads is still cached for the build in the turn
};

// The numbers of some recent commits. It forgets the oldest. Thread-safe.
class CommitRuns {
 public:
  void add(WriteGate::Tenure tenure, CommitNumber number);
  // The last of those that follow `number` with no gap, or `number` itself.
  CommitNumber last_after(WriteGate::Tenure tenure, CommitNumber number) const;

 private:
  struct Run {
    WriteGate::Tenure tenure = 0;
    CommitNumber begin = 0, end = 0;
  };

  mutable platform::Mutex mutex_;
  std::array<Run, 8> runs_;  // the newest is first
};

class Chunker {
 public:
  // As a part of a call. A chunk that is ordered is progress, so each may wait for the disk for the whole of `patience`.
  // But their waits for exclusive transactions add up. Its commits are added to `record`, if there is one.
  Chunker(Handle& handle, const Deadline& call, platform::Nanos patience, CommitRuns* record = nullptr)
      : handle_(handle),
        call_(call.for_step(patience)),
        patience_(patience),
        held_up_before_(call.held_up()),
        record_(record) {}
  Chunker(Handle& handle, const Deadline& call) : Chunker(handle, call, call.left()) {}
  // For work that no timeout bounds as a whole, such as a bulk load or a compaction.
  explicit Chunker(Handle& handle)
      : handle_(handle), call_(handle.deadline()), patience_(handle.options().timeout.count()) {}

  uint32_t budget_pages() const { return std::min<uint32_t>(96, handle_.commit_pages_max() / 4); }
  // For a chunk of whole pages. Others' commits wait for the flush that it is in, so beside them it is smaller.
  uint32_t whole_pages_max() const {
    return has_company_ ? std::max(budget_pages() / 3, 1U) : budget_pages();
  }
  // After such a chunk. It takes the disk for longer than it took the turn.
  void owe_most_room();

  // Commits one chunk. `work` may run more than once, the last time for good, and with a smaller budget
  // each time that it overflows the commit. It must do one step even with no room.
  // `at_once` leaves no room before it, for a caller that sees to that itself.
  LogPosition commit(Lane& lane, const std::function<void(Chunk&)>& work, bool at_once = false);

  Deadline deadline() const;     // for one chunk, from now
  void check_interrupt() const;  // as `commit` does first

 private:
  void leave_room();

  Handle& handle_;
  Deadline call_;  // only for its interruption, and for how long it has been held up
  platform::Nanos patience_;
  std::optional<platform::Nanos> held_up_before_;
  CommitRuns* record_ = nullptr;
  std::optional<CommitNumber> last_commit_;
  platform::Nanos last_ended_at_ = 0;
  platform::Nanos room_owed_ = 0;
  bool has_company_ = false;      // whether others committed between its last two chunks
  bool has_had_company_ = false;  // or between any two
};

}  // namespace wharf::txn
