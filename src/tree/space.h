// Which pages are in use.
//
// The space page holds the page count and the free runs that are at hand. More free runs wait in a chain
// of run pages behind it. Taking or freeing pages edits the space page, and only when it overflows one
// other. Nothing that a reader needs is on it. A page freed by a commit may be used again at once, since
// the pager keeps the old version for older snapshots.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "pager/page.h"

namespace wharf::tree {

struct Run {
  PageId first = 0;
  uint32_t count = 0;

  uint64_t end() const { return uint64_t{first} + count; }
  bool operator==(const Run&) const = default;
};

inline bool contains(const std::vector<Run>& runs, PageId id) {
  return std::ranges::any_of(runs, [id](Run run) { return run.first <= id && id < run.end(); });
}

inline constexpr PageId root_page = first_user_page;
inline constexpr PageId space_page = root_page + 1;  // written by the first allocation
inline constexpr PageId first_allocated_page = space_page + 1;

// The start of root_page. All zeros is an empty database.
struct RootRecord {
  uint32_t has_space_page;
  PageId names_root;  // the catalogue's three trees; 0 until first needed
  PageId tables_root;
  PageId hidden_root;
  uint64_t last_table_id;
  uint64_t table_count;
  uint64_t tables_version;
  PageId ceiling;  // 0 unless the end of the file is being emptied; see below
  PageId unsorted;
  PageId parked;
  uint32_t unused;
};
// The rest of root_page, from here on, belongs to the layer above.
inline constexpr uint32_t root_record_bytes_max = 128;
static_assert(sizeof(RootRecord) <= root_record_bytes_max);

RootRecord read_root_record(PageReader& pages);

// Every page in use, free or reserved is below this.
uint32_t page_count(PageReader& pages);

// Takes between 1 and `wanted` consecutive pages, free ones if there are any. The caller creates them.
// Past limits::pages_max it fails with Errc::limit_exceeded.
Run allocate_run(PageEditor& pages, uint32_t wanted);
PageId allocate_page(PageEditor& pages);
// The same without growing the file.
std::optional<Run> take_free_run(PageEditor& pages, uint32_t wanted);
// The pages are neither read nor, save perhaps one, edited.
void free_run(PageEditor& pages, Run run);
// Frees a chain of run pages and all that they list, editing only the last of them.
void free_chain(PageEditor& pages, PageId first, PageId last);

// Takes pages that were never used from the end of the file, for a PageSink.
Run reserve_run(PageEditor& pages, uint32_t count);
// Gives back reserved pages that were never written.
void unreserve_run(PageEditor& pages, Run run);

// Calls `on_run` for all free pages but those that list the others, which go to `on_run_page`.
void walk_free_pages(PageReader& pages, const std::function<void(Run)>& on_run,
                     const std::function<void(PageId)>& on_run_page);

// Emptying the end of the file. While a ceiling is set, free pages at or above it are parked in a chain of
// their own, and chains that may hold both kinds wait in a third to be sorted. Whoever finds no other free
// page lifts the ceiling and uses the parked ones, so work that was abandoned needs no cleaning up.

// Sorts one page of the unsorted chain. False if that was empty.
bool sort_free_pages(PageEditor& pages);
// Each of these two does nothing, and returns false, unless the unsorted chain is empty.
bool set_ceiling(PageEditor& pages, PageId ceiling);
bool unsort_parked_pages(PageEditor& pages);
void lift_ceiling(PageEditor& pages);

// The pages from the ceiling to the end, all parked when the chain began with that version of that page.
struct ParkedTail {
  Run run;
  PageId head = 0;
  Position head_stamp = 0;
};

std::optional<ParkedTail> find_parked_tail(PageReader& pages);
// Lifts the ceiling and gives the caller the tail's pages. False if things have changed.
bool take_parked_tail(PageEditor& pages, const ParkedTail& tail);

}  // namespace wharf::tree
