// Asks the disk for the leaves of many keys at once. A disk serves such a batch ten times sooner than it serves the same
// reads one after another. While pages come from memory, it does nothing.
#pragma once

#include <string>
#include <vector>

#include "base/page.h"

namespace wharf::tree {

class Lookahead {
 public:
  static constexpr size_t keys_max = 256;  // in a batch

  // Call it before the read of each key, in rising order. That key is at `from`. A page that cannot be read is left for the
  // read that needs it to report.
  void before_key(PageReader& pages, PageId root, const auto& from, const auto& end, const auto& key_of) {
    if (covered_ > 0 && --covered_ > 0) return;
    if (!pages.waits_for_disk()) return;
    std::vector<std::string> keys;  // copies, since a key may last only until its iterator moves
    for (auto at = from; at != end && keys.size() < keys_max; ++at) keys.emplace_back(key_of(*at));
    covered_ = ask(pages, root, keys);
  }

 private:
  // Returns for how many keys it asked.
  static size_t ask(PageReader& pages, PageId root, const std::vector<std::string>& keys);

  size_t covered_ = 0;
};

}  // namespace wharf::tree
