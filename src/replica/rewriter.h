// Replacing what a node holds while its readers stay attached: to *undo* its tail, or to take a *copy* of another node.
//
// Nothing is cut off. A rewrite orders local records that put other bytes in the pages, and then a segment header that
// gives the commit which the database now ends with. So positions still only grow, and every cache stays right. No snapshot
// starts in between, and each record says that the rewrite is under way, so a crash cannot hide that.
#pragma once

#include "replica/commit_log.h"
#include "replica/recorder.h"

namespace wharf::replica {

class Rewriter {
 public:
  Rewriter(Handle& handle, Recorder& recorder, CommitLog& commits, BeforeGivingUp before_giving_up)
      : handle_(handle),
        region_(handle.log().region()),
        recorder_(recorder),
        commits_(commits),
        before_giving_up_(std::move(before_giving_up)) {}

  void undo_to(CommitNumber number);
  void finish_undo();  // if one was interrupted

  void begin_copy();
  void put_pages(std::span<const PageBody> pages);
  void end_copy(const Place& place);

 private:
  struct Touched {
    PageId id;
    bool was_replaced;  // by its first entry, so there may have been no such page
  };

  std::vector<Touched> pages_changed_after(LogPosition position);
  void in_chunks(size_t count, const std::function<void(Draft&, size_t index)>& put);
  void end(const Place& place, uint32_t flags);
  [[noreturn]] void give_up_history(PageId unreadable);

  Handle& handle_;
  const Region& region_;
  Recorder& recorder_;
  CommitLog& commits_;
  const BeforeGivingUp before_giving_up_;
};

}  // namespace wharf::replica
