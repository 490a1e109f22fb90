// Where the nonces of a database's recent commits are stored (history/history.h): in list pages (PageEditor::try_append), each
// of which is the value of a row under the number of its first commit. A commit with no item has the nonce of the one before.
#pragma once

#include <array>
#include <optional>

#include "tree/root_record.h"

namespace wharf::tree {

using Nonce = uint32_t;  // 0 for a commit that has none
inline constexpr int nonce_bits = 24;

// A point's epoch is a tag with a nonce laid over its low bits.
constexpr bool is_same_epoch(uint64_t one, uint64_t other) {
  return (one ^ other) >> nonce_bits == 0;
}

// Nullopt if it has been forgotten, or cannot be read. The pages must have that commit.
std::optional<Nonce> nonce_of(PageReader& pages, CommitNumber commit);

// The nonces that the pages may have had at a position of their own log, which was reached in the epoch of those commits.
// There are two because a record may end up later than its draft began. Earlier epochs may have other files' positions.
using NoncePair = std::array<std::optional<Nonce>, 2>;
NoncePair nonces_at(PageReader& pages, LogPosition position, CommitNumber first, CommitNumber last);

// Where the newest page of nonces was last found. That holds until the root page or the tree's last leaf changes.
struct NoncesEnd {
  LogPosition found_at{};  // no_position if it was found among edits
  PageId leaf = 0, page = 0;
  CommitNumber first = 0;
};

// For a commit whose draft began at that position. If there are then too many, it forgets the oldest.
void add_nonce(PageEditor& pages, CommitNumber commit, LogPosition begin, Nonce nonce, NoncesEnd& end);
// Forgets enough of the oldest that the next can be added without a new page.
void make_room_for_nonce(PageEditor& pages);

// A tree with a page that cannot be read is forgotten whole, and its pages become leaks (leaks.h).
bool has_unreadable_nonces(PageReader& pages);
void forget_nonces(PageEditor& pages);

}  // namespace wharf::tree
