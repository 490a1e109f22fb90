// A PageReader with no cache, over a function that builds one page. For one thread at a time.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <vector>

#include "base/page.h"

namespace wharf {

class PlainReader final : public PageReader {
 public:
  using Build = std::function<void(PageId id, MutableBytes page)>;  // an intact page, or Errc::corrupt
  using Prefetch = std::function<void(PageId first, uint32_t count)>;

  PlainReader(uint32_t page_size, std::string_view path, Build build, Prefetch prefetch)
      : PageReader(page_size - sizeof(PageHeader), path),
        build_(std::move(build)),
        prefetch_(std::move(prefetch)) {}

  PageRef read(PageId id) override {
    const auto unused = std::ranges::find(frames_, 0U, &Frame::pins);
    OwnFrame& frame = unused != frames_.end() ? *unused : frames_.emplace_back();
    frame.storage.resize(page_bytes() + Frame::slack_bytes);
    frame.bytes = frame.storage.data();
    build_(id, {frame.bytes, page_bytes()});
    return PageRef(frame);
  }
  void read_into(PageId id, MutableBytes body) override {
    std::copy_n(read(id).body(), body.size(), body.data());
  }
  void prefetch(PageId first, uint32_t count) override { prefetch_(first, count); }

 private:
  struct OwnFrame : Frame {
    std::vector<char> storage;
  };

  Build build_;
  Prefetch prefetch_;
  std::deque<OwnFrame> frames_;
};

}  // namespace wharf
