// A snapshot's pages for check and salvage, to which one that the disk cannot read is one more that is damaged.
#pragma once

#include "handle/handle.h"

namespace wharf::ops {

class LivePages final : public PageReader {
 public:
  explicit LivePages(Lane& lane) : PageReader(lane.body_bytes(), lane.path()), lane_(lane) {}

  PageRef read(PageId id) override {
    PageRef page;
    read_or_blame(id, [&] { page = lane_.read(id); });
    return page;
  }
  void read_into(PageId id, MutableBytes body) override {
    read_or_blame(id, [&] { lane_.read_into(id, body); });
  }
  void prefetch(PageId first, uint32_t count) override {
    unrecorded(
        "the read itself reports it", [&] { lane_.prefetch(first, count); }, Errc::io);
  }

 private:
  void read_or_blame(PageId id, const auto& read) const {
    const std::optional<Error> error = caught(read, Errc::io);
    if (!error) return;
    fail(Errc::corrupt, path(), "page ", id, " is unreadable (", error->what(),
         "); check the disk, then salvage the database or restore a backup");
  }

  Lane& lane_;
};

}  // namespace wharf::ops
