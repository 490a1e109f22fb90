// Where a large value or a new tree gets its pages, and puts them.
#pragma once

#include "tree/space.h"

namespace wharf::tree {

class PageSink {
 public:
  virtual ~PageSink() = default;
  virtual Run take(uint32_t wanted) = 0;             // between 1 and `wanted` consecutive pages
  virtual void write(PageId id, ByteSpan body) = 0;  // once for each; a short body is padded with zeros
};

// For what fits in the commit that is being built.
class CommitSink final : public PageSink {
 public:
  explicit CommitSink(PageEditor& pages) : pages_(pages) {}
  Run take(uint32_t wanted) override { return allocate_run(pages_, wanted); }
  void write(PageId id, ByteSpan body) override { std::memcpy(pages_.create(id), body.data(), body.size()); }

 private:
  PageEditor& pages_;
};

}  // namespace wharf::tree
