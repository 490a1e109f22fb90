// Counts the pages that are read, and reads ahead while they follow one another closely.
#pragma once

#include <utility>

#include "base/page.h"
#include "ops/meter.h"

namespace wharf::ops {

class MeteredPages final : public PageReader {
 public:
  MeteredPages(PageReader& pages, Meter& meter)
      : PageReader(pages.body_bytes(), pages.path()), pages_(pages), meter_(meter) {}

  PageRef read(PageId id) override {
    note(id);
    return pages_.read(id);
  }

  void read_into(PageId id, MutableBytes body) override {
    note(id);
    pages_.read_into(id, body);
  }

  void prefetch(PageId first, uint32_t count) override { pages_.prefetch(first, count); }

 private:
  static constexpr uint32_t stride_max = 4;
  static constexpr uint32_t streak_min = 8;
  static constexpr uint32_t read_ahead_pages = 256;

  void note(PageId id) {
    meter_.add(page_bytes());
    streak_ = id - std::exchange(last_, id) <= stride_max ? streak_ + 1 : 0;
    if (streak_ % (read_ahead_pages / 2) == streak_min) pages_.prefetch(id, read_ahead_pages);
  }

  PageReader& pages_;
  Meter& meter_;
  PageId last_ = 0;
  uint32_t streak_ = 0;
};

}  // namespace wharf::ops
