// The catalogue's hidden trees: those that are being built or freed.
#pragma once

#include <optional>
#include <vector>

#include "tree/run.h"

namespace wharf::tree {

// A tree that is in no table, or pages that are being filled aside and have no root yet.
struct HiddenTree {
  static constexpr uint64_t garbage = 0;

  uint64_t id = 0;  // from 1, and never used again
  PageId root = 0;  // 0 if there is none
  uint64_t owner = garbage;
  std::vector<Run> reserved;  // owned as a whole, and not reachable from `root`
  bool loans_spent = false;   // the pages that its loans list have gone to a table

  bool operator==(const HiddenTree&) const = default;
};

// A loan is a few runs that an entry took from the free list. An entry may have any number of them.
enum class Loans { left_out, among_reserved };

std::optional<HiddenTree> find_hidden(PageReader& pages, uint64_t id);  // with its loans left out
std::vector<HiddenTree> list_hidden(PageReader& pages, Loans loans = Loans::among_reserved);  // by id

// Pages that are filled aside give their `start`, a position of these files before which none of them is written.
HiddenTree add_hidden(PageEditor& pages, PageId root, uint64_t owner, LogPosition start = no_position);
// That position, or no_position if the entry could not keep it.
LogPosition noted_start(const HiddenTree& hidden);
void update_hidden(PageEditor& pages, const HiddenTree& hidden);
// Removes the entry alone. The caller now owns its pages.
void remove_hidden(PageEditor& pages, uint64_t id);
// Reserves pages at the end of the file and adds them to the entry. Errc::not_found if it is gone.
Run reserve_for_hidden(PageEditor& pages, uint64_t id, uint32_t count);
// Lends the entry up to `count` free pages, or none if there are none. `number` is how many loans it has had.
std::vector<Run> lend_to_hidden(PageEditor& pages, uint64_t id, uint32_t number, uint32_t count);
// Gives back the entry's `unused` pages, and the rest to the caller. If it has had many loans, their rows are
// left behind as garbage.
void spend_hidden(PageEditor& pages, uint64_t id, const std::vector<Run>& unused);

// Frees a tree that is one leaf without large values, and registers any other as garbage.
// Returns the new entry's id, if there is one.
std::optional<uint64_t> discard_tree(PageEditor& pages, PageId root);
// Frees a chunk of the entry's pages, whoever owns it, and makes it garbage. Returns true once the entry
// is gone. Call it on an editor with few other changes.
bool free_hidden_chunk(PageEditor& pages, uint64_t id);

}  // namespace wharf::tree
