// Filling an empty table. The rows are built aside, and then committed as a layer by a transaction that has
// read the table as empty. The drain finds it still so, and makes the layer the table without copying it.
#pragma once

#include "tree/builder.h"
#include "txn/large/aside.h"

namespace wharf::txn {

// Its methods do what BulkLoader's do. It holds no snapshot between calls.
class BulkLoad {
 public:
  BulkLoad(Engine& engine, Table table);

  void append(Bytes key, Bytes value) { builder_.add(key, value); }
  bool usable() const { return builder_.usable(); }  // after `append` has failed
  LogPosition commit();

 private:
  Engine& engine_;
  Table table_;
  Engine::WorkspacePtr workspace_;
  Aside pages_;
  tree::Builder builder_;
};

}  // namespace wharf::txn
