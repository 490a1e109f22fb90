// Long work, done as many short commits with room for other committers between them.
#pragma once

#include "pager/pager.h"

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

  PageRef read(PageId id) override { return pages_.read(id); }
  void read_into(PageId id, MutableBytes body) override { pages_.read_into(id, body); }
  void prefetch(PageId first, uint32_t count) override { pages_.prefetch(first, count); }
  char* edit(PageId id) override { return pages_.edit(id); }
  char* create(PageId id) override { return pages_.create(id); }
  uint32_t pages_left() const override { return std::max(pages_.pages_left(), floor_) - floor_; }

  PageEditor& whole_commit() { return pages_; }

 private:
  PageEditor& pages_;
  uint32_t floor_;
};

class Chunker {
 public:
  // `patience` is the longest that one chunk waits for its commit.
  Chunker(Pager& pager, platform::Nanos patience) : pager_(pager), patience_(patience) {}
  explicit Chunker(Pager& pager) : Chunker(pager, pager.options().timeout.count()) {}

  uint32_t budget_pages() const { return std::min<uint32_t>(96, pager_.commit_pages_max() / 4); }

  // Commits one chunk. `work` may run more than once, the last time for good, and with a smaller budget
  // each time that it overflows the commit. It must do one step even with no room.
  Position commit(Lane& lane, const std::function<void(Chunk&)>& work);

  void check_interrupt() const;  // as `commit` does first

 private:
  void leave_room() const;

  Pager& pager_;
  platform::Nanos patience_;
  std::optional<Position> last_position_;
  platform::Nanos last_ended_at_ = 0;
  platform::Nanos last_duration_ = 0;
};

}  // namespace wharf::txn
