// Asks the disk for the leaves of many keys at once. A disk serves such a batch ten times sooner than it serves the same
// reads one after another. While pages come from memory, it does nothing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/page.h"

namespace wharf::tree {

class Lookahead {
 public:
  static constexpr size_t keys_max = 256;  // in a batch

  // Call it before the read of each key, in rising order. If a batch is due, `list` gets a function to call with that key
  // and those after it, until it returns false. A page that cannot be read is left for the read that needs it to report.
  void before_key(PageReader& pages, PageId root, const auto& list) {
    if (covered_ > 0 && --covered_ > 0) return;
    if (!pages.waits_for_disk()) return;
    std::vector<std::string> keys;
    list([&](std::string_view key) {
      keys.emplace_back(key);
      return keys.size() < keys_max;
    });
    covered_ = ask(pages, root, keys);
  }
  // The same for the key at `from`.
  void before_key(PageReader& pages, PageId root, auto from, auto end, const auto& key_of) {
    before_key(pages, root, [&](const auto& add) {
      while (from != end && add(key_of(*from))) ++from;
    });
  }

 private:
  // Returns for how many keys it asked.
  static size_t ask(PageReader& pages, PageId root, const std::vector<std::string>& keys);

  size_t covered_ = 0;
};

}  // namespace wharf::tree
