// Which pages are in use.
//
// The space page holds the page count and the free runs that are at hand. More free runs wait in a chain
// of run pages behind it. Taking or freeing pages edits the space page, and only when it overflows one
// other. Nothing that a reader needs is on it. A page freed by a commit may be used again at once, since
// the handle keeps the old version for older snapshots.
//
// On a full disk, a page that lacks room (PageEditor::lacking_room) is handed out last, and does not become a run page.
#pragma once

#include <functional>
#include <optional>

#include "tree/root_record.h"

namespace wharf::tree {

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

// Takes pages that were never used from the end of the file.
Run reserve_run(PageEditor& pages, uint32_t count);
// The same, but they may start later, past pages that cannot be stored.
Run reserve_storable_run(PageEditor& pages, uint32_t count);
// Gives back reserved pages that were never written.
void unreserve_run(PageEditor& pages, Run run);

// Calls `on_run` for all free pages but those that list the others, which go to `on_run_page`.
void walk_free_pages(PageReader& pages, const std::function<void(Run)>& on_run,
                     const std::function<void(PageId)>& on_run_page);

// How many free pages have room, or `enough` if that is less. It looks only near the ends of each run, since those in between may be a gap.
uint32_t count_free_pages(PageReader& pages, uint32_t enough, const std::function<bool(PageId)>& has_room);

// A run page of free pages that cannot be read is cut off, with the rest of its chain, and all that they list is
// leaked (leaks.h). Allocating does that when it comes to one. These two look through the whole of each chain.
bool has_unreadable_list(PageReader& pages);
void cut_unreadable_lists(PageEditor& pages);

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
  LogPosition head_stamp{};
};

std::optional<ParkedTail> find_parked_tail(PageReader& pages);
// Lifts the ceiling and gives the caller the tail's pages. False if things have changed.
bool take_parked_tail(PageEditor& pages, const ParkedTail& tail);

}  // namespace wharf::tree
