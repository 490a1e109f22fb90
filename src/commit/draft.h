// The pages that one commit changes, as private copies, and the log entries that describe them.
#pragma once

#include "read/page_cache.h"

namespace wharf {

class Editor final : public PageEditor {
 public:
  // `turn` is renewed as the work goes on, so that other committers see progress.
  Editor(const Session& session, PageCache& cache, Lease& turn);

  void begin(Position at);
  // Caches the new pages if the commit was ordered, and forgets them otherwise.
  void end(std::optional<Position> ordered_end) noexcept;

  PageRef read(PageId id) override;
  void read_into(PageId id, MutableBytes body) override;
  void prefetch(PageId /*first*/, uint32_t /*count*/) override {}
  char* edit(PageId id) override;
  char* create(PageId id) override;
  uint32_t pages_left() const override { return pages_max_ - changes_.size(); }

  bool empty() const { return changes_.empty(); }
  // Appends the entries to a record that will be at that position and staged there. May throw Overtaken.
  void encode(Buffer& record, Position position, StagedAt staged);

 private:
  struct Change {
    CachedFrame* after;
    PageRef before;  // empty for a page that was created
  };

  CachedFrame& add_change(PageId id, PageRef before);
  void show_progress();
  void find_links(PageId id, Position horizon, const Buffer& record, Position position, EntryHeader& entry);
  void encode_entry(const Change& change, Buffer& record, Position position, StagedAt staged);

  const Region& region_;
  const Log& log_;
  PageCache& cache_;
  Lease& turn_;
  uint32_t pages_max_;
  Position at_ = 0;
  uint32_t steps_ = 0;
  FrameTable changed_;
  std::vector<Change> changes_;
  Bucket last_encoded_;
  std::vector<Link> neighbours_;
  Buffer scratch_;
};

}  // namespace wharf
