// Pages for what is too large to build in one commit: a layer, a bulk load, or a value that compaction moves.
// A hidden entry owns them until `finish`, so they are freed if the work is abandoned or its process dies.
#pragma once

#include <deque>

#include "base/buffer.h"
#include "tree/page_sink.h"
#include "txn/engine.h"

namespace wharf::txn {

class Aside : public tree::PageSink {
 public:
  // `expected_pages` is 0 if there is no telling.
  Aside(Engine& engine, Lane& lane, const Chunker& chunker, uint32_t expected_pages = 0);
  Aside(const Aside&) = delete;
  Aside& operator=(const Aside&) = delete;
  ~Aside() override;

  tree::Run take(uint32_t wanted) override;
  void write(PageId id, ByteSpan body) override;
  void sync();  // logs what is pending; after this, a commit may refer to the pages

  // After `sync`: one commit gives back the unused pages, and calls `adopt` to find the others an owner.
  void finish(const std::function<void(PageEditor&)>& adopt);
  Hidden finish_as_tree(PageId root);  // a hidden tree of this handle's
  // The same in two steps, for a caller that makes that commit itself. The second is for once it is ordered.
  void spend(PageEditor& pages) const;
  void note_spent() noexcept { hidden_id_ = 0; }

  void use(Lane& lane) { lane_ = &lane; }  // from now on
  void give_up() noexcept;                 // see Cleanup::abandon. Unlike the destructor, it uses no lane

 private:
  void acquire(uint32_t count);

  Engine& engine_;
  Lane* lane_;
  Chunker chunker_;
  uint32_t expected_pages_;
  uint32_t acquired_pages_ = 0;
  uint32_t loans_ = 0;
  uint64_t hidden_id_ = 0;
  std::deque<tree::Run> unused_;
  // Pages on their way to the log.
  std::vector<PageId> pending_ids_;
  Buffer pending_bodies_;
};

}  // namespace wharf::txn
