// What is thrown away need not be readable. But only a node, or a list of runs, knows the pages that it leads
// to, so without it those are *leaks*: pages that have no owner until a walk of everything finds them.
#pragma once

#include <span>

#include "tree/root_record.h"

namespace wharf::tree {

// False if the page is damaged, or the disk cannot read it.
bool is_readable(PageReader& pages, PageId id);

// For a caller that has let go of pages without freeing them.
void note_leaks(PageEditor& pages);
// Frees a node or a list of runs that is not readable. What it led to become leaks.
void free_unreadable(PageEditor& pages, PageId id);

inline bool may_have_leaks(const RootRecord& root) {
  return root.leaks_version % 2 != 0;
}

// Leaks as one snapshot shows them. They stay so for as long as the root record has that version.
struct Leaks {
  std::span<const Run> runs;
  uint64_t version = 0;
};

// Frees as many as pages_left() allows, and at least one run. Returns the rest, or none if they are out of date.
Leaks free_leaks(PageEditor& pages, Leaks leaks);

}  // namespace wharf::tree
