// Filling an empty table without the log.
//
// The pages are reserved by durable commits, in the name of a hidden tree, and written straight to the
// main file. Once they are synced, one commit gives them to the table. Until then nothing refers to them,
// and if this process dies they are freed like any other hidden tree.
#pragma once

#include "tree/builder.h"
#include "txn/engine.h"

namespace wharf::txn {

// Its methods do what BulkLoader's do. It holds no snapshot between calls.
class BulkLoad {
 public:
  BulkLoad(Engine& engine, Table table);
  BulkLoad(const BulkLoad&) = delete;
  BulkLoad& operator=(const BulkLoad&) = delete;
  ~BulkLoad();

  void append(Bytes key, Bytes value) { builder_->add(key, value); }
  Position commit();

 private:
  Position commit_with(const std::function<void(PageEditor&)>& edit);
  tree::Run reserve(uint32_t count);
  std::optional<Position> try_publish(const tree::BuiltTree& built);

  Engine& engine_;
  Table table_;
  Engine::WorkspacePtr workspace_;
  uint64_t hidden_id_ = 0;  // 0 once the table has the pages
  std::unique_ptr<PageSink> sink_;
  std::unique_ptr<tree::Builder> builder_;
};

}  // namespace wharf::txn
