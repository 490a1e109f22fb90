// Builds a tree bottom-up from sorted rows, in full pages.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "tree/node.h"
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
  // The node that is being filled at one level. Its prefix is always the one that Measure would choose (entries.h).
  class OpenNode {
   public:
    OpenNode(const PageReader& pages, uint32_t level);

    void restart(PageId first_child);
    bool try_add(std::string_view key,
                 const Payload& payload);  // false, with nothing changed, if it does not fit
    PageId take_back_last_child();
    ByteSpan finish(uint8_t root_flags);

    uint32_t count() const { return header_.count; }
    std::string_view last_key() const { return {last_key_.data(), last_key_bytes_}; }

    std::string lower_bound;

   private:
    Node view();

    const PageReader& pages_;
    NodeHeader header_;
    std::vector<char> body_;
    std::vector<char> spare_;  // for another layout
    std::vector<char> last_key_;
    uint32_t last_key_bytes_ = 0;
    uint32_t common_bytes_ = 0;
    uint32_t longest_key_bytes_ = 0;
  };

  void add_entry(uint32_t level, std::string_view key, const Payload& payload);
  void close(uint32_t level);
  PageId write_node(OpenNode& node, uint8_t root_flags);

  const PageReader& pages_;
  PageSink& sink_;
  std::deque<OpenNode> open_;  // by level; a deque, since one is in use while the next is added
  uint8_t root_flags_ = 0;
  bool usable_ = true;
};

}  // namespace wharf::tree
