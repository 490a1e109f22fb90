// What a node keeps of rows that it no longer holds.
//
// An edit leaves the bytes of an erased, replaced or moved row where they are, since every word that it
// changed would be logged. Backups and compaction clear these remains.
#pragma once

#include "tree/node.h"

namespace wharf::tree {

// Writes a body with the same rows in the same places, and zeros everywhere else.
void copy_without_remains(const Node& node, MutableBytes body);

bool has_remains(const Node& node);
void clear_remains(PageEditor& pages, const Node& node);

}  // namespace wharf::tree
