// A small transaction, written out so that another process can validate and apply it.
//
// It brings what its reads saw, since the other has no snapshot to compare with. It also brings the leaves
// that it read, since the other would have to load them inside the serial section.
#pragma once

#include "txn/workspace.h"

namespace wharf::txn {

struct alignas(4096) Request {
  static constexpr uint32_t steps_max = 8;  // reads, and writes

  Position snapshot;
  Position catalog_stamp;
  uint16_t reads, writes, pages, text_bytes;
  std::array<char, 3808> text;
  std::array<ExportedPage, 3> leaves;

  // False if the transaction is too large or too unusual.
  bool fill(Workspace& workspace, std::string& scratch);

  // The rest run inside `lane`'s commit.
  void import_leaves(Lane& lane) const;
  bool holds(Lane& lane, PageEditor& pages, std::string& scratch) const;
  void apply(Lane& lane, PageEditor& pages) const;
};
static_assert(sizeof(Request) == 16384);

}  // namespace wharf::txn
