// The structural check: walks everything, and accounts for each page exactly once.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tree/node.h"
#include "tree/run.h"

namespace wharf::tree {

struct Damage {
  PageId page = 0;
  std::string owner;  // such as `table "accounts"` or `free list`
  std::string cause;
};

inline std::string owner_of_table(std::string_view name) {
  return concat("table \"", name, '"');
}
inline std::string owner_of_hidden(uint64_t id) {
  return concat("hidden tree ", id);
}

inline constexpr const char* owner_of_feed = "the feed";

struct TreeSummary {
  std::string owner;
  uint64_t table_id = 0;  // 0 for a hidden tree or one of the catalogue's
  PageId root = 0;
  uint32_t depth = 0;
  uint64_t rows = 0;
  uint64_t key_bytes = 0;
  uint64_t value_bytes = 0;
  uint64_t leaf_pages = 0;
  uint64_t branch_pages = 0;
  uint64_t value_pages = 0;
  uint64_t leaf_used_bytes = 0;
};

struct CheckReport {
  static constexpr size_t damage_max = 1000;  // past these, only each owner's first is listed

  std::vector<Damage> damage;  // empty if all is well
  std::vector<TreeSummary> trees;
  uint64_t page_count = 0;
  uint64_t free_pages = 0;
  uint64_t reserved_pages = 0;
  std::vector<Run> leaks;  // see leaks.h. If there is damage, pages that it hides are among them
};

// The keys that a node may hold.
struct Bounds {
  std::string_view lower;
  std::optional<std::string_view> upper;
};
// Errc::corrupt unless they are short enough, in order and within the bounds.
std::vector<std::string> checked_keys(const PageReader& pages, const Node& node, Bounds bounds);

// Other threads, each with a reader of the same pages.
class Helpers {
 public:
  using Job = std::function<uint64_t(
      PageReader&)>;  // owns what it uses, and returns how many pages it has dealt with

  virtual ~Helpers() = default;
  virtual size_t jobs_max() const = 0;  // that are worth having under way
  virtual void start(Job job) = 0;
  virtual void await_oldest() = 0;
};

// Reads every page that holds data. Errc::corrupt becomes an entry in the report, and the walk goes on
// around it; any other error is passed on. It needs one bit of memory for each page.
//
// Helpers only vouch for leaves and for the pages of large values. Whatever they do not find sound is read again here.
CheckReport check(PageReader& pages, Helpers* helpers = nullptr);

}  // namespace wharf::tree
