// Builds a tree bottom-up from sorted rows, in full pages, into a DirectPages.
//
// A load goes: add_hidden; a Builder whose `reserve` commits lend_to_hidden or reserve_for_hidden; add each
// row; finish; DirectPages::sync; and one commit that calls take_built_tree and gives the root to a table.
// Until that commit, the hidden entry owns all the pages.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "tree/space.h"

namespace wharf::tree {

struct BuiltTree {
  PageId root = 0;
  std::vector<Run> unused;  // reserved or lent, and not written
};

// It holds one node for each level. After an exception, abandon it unless it is still usable().
class Builder {
 public:
  // Returns a new run, at best of that many pages. Requests grow geometrically.
  using Reserve = std::function<Run(uint32_t count)>;

  // Of `pages` it uses only the page size and the path. It first asks for `expected_pages`.
  Builder(const PageReader& pages, DirectPages& sink, Reserve reserve, uint32_t expected_pages = 0);
  Builder(const Builder&) = delete;
  Builder& operator=(const Builder&) = delete;
  ~Builder();

  // Errc::invalid_argument unless the key is greater than the last.
  void add(std::string_view key, std::string_view value, bool flag = false);
  BuiltTree finish();
  // A row that is refused leaves it so. Any other failure may leave a node half-built.
  bool usable() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Gives back the load's unused pages. The caller now owns built.root. Returns as spend_hidden does.
bool take_built_tree(PageEditor& pages, uint64_t hidden_id, const BuiltTree& built);

}  // namespace wharf::tree
