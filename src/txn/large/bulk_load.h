// Filling an empty table with a tree that is built aside.
//
// Once its pages are safe, one commit gives them to the table. Until then nothing refers to them, and if
// this process dies they are freed like any other hidden tree.
#pragma once

#include "tree/builder.h"
#include "txn/commit.h"
#include "txn/large/load_pages.h"

namespace wharf::txn {

// Its methods do what BulkLoader's do. It holds no snapshot between calls.
class BulkLoad {
 public:
  BulkLoad(Engine& engine, Table table);

  void append(Bytes key, Bytes value) { builder_.add(key, value); }
  bool usable() const { return builder_.usable(); }  // after `append` has failed
  LogPosition commit();

 private:
  std::optional<Ordered> try_publish(const tree::BuiltTree& built, const Deadline& deadline);

  Engine& engine_;
  Table table_;
  Engine::WorkspacePtr workspace_;
  LoadPages pages_;
  tree::Builder builder_;
};

}  // namespace wharf::txn
