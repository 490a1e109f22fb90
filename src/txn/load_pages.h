// The pages of a bulk load, which belong to a hidden tree until a table gets them.
//
// Free pages are used first. They have a past that a late checkpoint write, an old snapshot or a cache may
// still hold, so they go through the log like any other change. Pages from the end of the file have none:
// they are reserved by a durable commit and written straight to the main file.
#pragma once

#include <deque>

#include "base/buffer.h"
#include "tree/space.h"
#include "txn/engine.h"

namespace wharf::txn {

class LoadPages final : public PageSink {
 public:
  LoadPages(Engine& engine, Lane& lane);
  LoadPages(const LoadPages&) = delete;
  LoadPages& operator=(const LoadPages&) = delete;
  ~LoadPages() override;  // has the pages freed, unless `hand_over` was called

  tree::Run take(uint32_t wanted);  // a Builder::Reserve
  void write(PageId id, ByteSpan body) override;
  void sync() override;

  uint64_t hidden_id() const { return hidden_id_; }
  const std::deque<tree::Run>& untaken() const { return lent_; }
  void hand_over() { hidden_id_ = 0; }

 private:
  void log_pending();

  Engine& engine_;
  Lane& lane_;
  Slicer slicer_;
  uint64_t hidden_id_ = 0;
  std::unique_ptr<PageSink> main_file_;
  std::vector<tree::Run> reserved_;
  std::deque<tree::Run> lent_;
  uint32_t loans_ = 0;
  // Lent pages on their way to the log.
  std::vector<PageId> pending_ids_;
  Buffer pending_bodies_;
};

}  // namespace wharf::txn
