// Filling empty tables. Their rows are built aside, and then committed as layers by one transaction that has
// read the tables as empty. The drain finds each still so, and makes its layer the table without copying it.
#pragma once

#include <map>

#include "tree/builder.h"
#include "txn/large/unpublished_pages.h"

namespace wharf::txn {

// Its methods do what BulkLoader's do. It holds no snapshot between calls.
class BulkLoad {
 public:
  BulkLoad(Engine& engine, Table table);
  BulkLoad(const BulkLoad&) = delete;
  BulkLoad& operator=(const BulkLoad&) = delete;
  ~BulkLoad();

  void switch_to(Table table);
  void append(Bytes key, Bytes value) { current_->builder.add(key, value); }
  bool usable() const { return current_->builder.usable(); }  // after `append` has failed
  LogPosition commit();

 private:
  struct Tree {
    Tree(Engine& engine, Lane& lane, uint32_t expected_pages, const std::shared_ptr<ImageQueue>& images)
        : pages(engine, lane, Chunker(engine.handle()), expected_pages, images), builder(lane, pages) {}
    UnpublishedPages pages;
    tree::Builder builder;
    PageId root = 0;  // once it is built
  };

  Engine& engine_;
  Engine::WorkspacePtr workspace_;
  std::shared_ptr<ImageQueue> images_ =
      std::make_shared<ImageQueue>(engine_.handle(), engine_.spare_buffers());
  Cleanup::Garbage garbage_;
  std::map<uint64_t, Tree> trees_;  // by the id of their table
  Tree* current_ = nullptr;
};

}  // namespace wharf::txn
