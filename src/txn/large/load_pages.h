// The pages of a tree that is being built aside. They belong to a hidden tree until it is complete.
//
// Free pages are used first. They have a past that a late checkpoint write, an old snapshot or a cache may
// still hold, so they go through the log like any other change. Pages from the end of the file have none:
// they can be reserved by a durable commit and written straight to the main file, at the cost of syncing
// that.
#pragma once

#include <deque>

#include "base/buffer.h"
#include "tree/builder.h"
#include "txn/engine.h"

namespace wharf::txn {

class LoadPages final : public DirectPages {
 public:
  enum class Fresh { direct, logged };  // how pages from the end of the file are written

  LoadPages(Engine& engine, Lane& lane, Fresh fresh, const Chunker& chunker);
  LoadPages(const LoadPages&) = delete;
  LoadPages& operator=(const LoadPages&) = delete;
  ~LoadPages() override;  // has the pages freed, unless `hand_over` was called

  tree::Run take(uint32_t wanted);  // a Builder::Reserve
  void write(PageId id, ByteSpan body) override;
  void sync() override;

  // Does take_built_tree, after `sync`. Once that commit is ordered, call `hand_over`.
  bool settle(PageEditor& pages, tree::BuiltTree built) const;
  void hand_over() { hidden_id_ = 0; }

 private:
  void log_pending();

  Engine& engine_;
  Lane& lane_;
  Chunker chunker_;
  uint64_t hidden_id_ = 0;
  std::unique_ptr<DirectPages> main_file_;
  std::vector<tree::Run> direct_;
  std::deque<tree::Run> lent_;
  uint32_t loans_ = 0;
  // Pages on their way to the log.
  std::vector<PageId> pending_ids_;
  Buffer pending_bodies_;
};

}  // namespace wharf::txn
