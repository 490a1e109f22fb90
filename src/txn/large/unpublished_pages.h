// Pages for what is too large to build in one commit: a layer, a bulk load, or a value that compaction moves.
// A hidden entry owns them until `finish`, so they are freed if the work is abandoned or its process dies.
// Those that fill a whole group go straight to the main file if they can (image_queue.h), and the others through the log.
#pragma once

#include <deque>

#include "base/buffer.h"
#include "tree/page_sink.h"
#include "txn/engine.h"
#include "txn/large/image_queue.h"

namespace wharf::txn {

class UnpublishedPages : public tree::PageSink {
 public:
  // `expected_pages` is 0 if there is no telling. If several share their `images`, abandoning one spoils them all.
  UnpublishedPages(Engine& engine, Lane& lane, const Chunker& chunker, uint32_t expected_pages = 0,
                   std::shared_ptr<ImageQueue> images = nullptr);
  UnpublishedPages(const UnpublishedPages&) = delete;
  UnpublishedPages& operator=(const UnpublishedPages&) = delete;
  ~UnpublishedPages() override;

  // So that many of these look for garbage only once. It must outlive this object.
  void share(Cleanup::Garbage& garbage) { garbage_ = &garbage; }

  // Takes the expected pages now. They can replace stored ones only if no snapshot is older than this, the caller's included.
  void acquire_expected() { acquire(expected_pages_); }

  tree::Run take(uint32_t wanted) override;
  void write(PageId id, ByteSpan body) override;
  void sync();  // stores what is pending; after this, a commit may refer to the pages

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
  ImageQueue::Caller as_caller();
  MutableBytes body_in_image(uint32_t index);
  void log_unfinished_image();
  void log_body(PageId id, ByteSpan body);
  void log_pending();

  Engine& engine_;
  Lane* lane_;
  Chunker chunker_;
  uint32_t expected_pages_;
  uint32_t acquired_pages_ = 0;
  uint32_t loans_ = 0;
  Cleanup::Garbage own_garbage_;
  Cleanup::Garbage* garbage_ = &own_garbage_;
  uint64_t hidden_id_ = 0;
  std::deque<tree::Run> unused_;
  LogPosition owned_from_{};  // the end of the last commit that gave it pages
  std::shared_ptr<ImageQueue> images_;
  NewImage image_;  // of the group that is being filled
  uint32_t pages_in_image_ = 0;
  // Pages on their way to the log.
  std::vector<PageId> pending_ids_;
  Buffer pending_bodies_;
};

}  // namespace wharf::txn
