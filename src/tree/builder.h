// Builds a tree bottom-up from sorted rows, in full pages.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "tree/entries.h"
#include "tree/page_sink.h"

namespace wharf::tree {

// It holds one node for each level. After an exception, abandon it unless it is still usable().
class Builder {
 public:
  // Of `pages` it uses only the page size and the path.
  Builder(const PageReader& pages, PageSink& sink);

  // Errc::invalid_argument unless the key is greater than the last.
  void add(std::string_view key, std::string_view bytes, bool flag = false);
  PageId finish();  // returns the root
  // A row that is refused leaves it so. Any other failure may leave a node half-built.
  bool usable() const { return usable_; }

 private:
  // The node that is being filled at one level.
  struct OpenNode {
    OpenNode(uint32_t body_bytes, uint32_t level) : entries(body_bytes, level, scratch) {}
    uint32_t add(std::string_view key, const Payload& payload);  // returns the bytes that it now needs

    Scratch scratch;
    Entries entries;
    Measure measure;
    std::string lower_bound;
  };

  void add_entry(uint32_t level, std::string_view key, const Payload& payload);
  void close(uint32_t level, uint32_t end);
  PageId write_node(const Entries& entries, uint32_t end, uint8_t root_flags);

  const PageReader& pages_;
  PageSink& sink_;
  std::vector<char> body_;
  std::deque<OpenNode> open_;  // by level; a deque, since they cannot move
  uint8_t root_flags_ = 0;
  bool usable_ = true;
};

}  // namespace wharf::tree
