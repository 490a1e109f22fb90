#include "txn/large/chunks.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "commit/commit_loop.h"

namespace wharf::txn {
namespace {

constexpr platform::Nanos room_max = platform::millisecond;

class ChunkChange final : public Change {
 public:
  ChunkChange(const Pager& pager, Lane& lane, const std::function<void(Chunk&)>& work, uint32_t budget_pages)
      : pager_(pager), lane_(lane), work_(work), budget_pages_(budget_pages) {}

  Retry prepare(Retry last) override {
    if (last == Retry::none) return last;
    if (budget_pages_ == 0) {
      fail(Errc::limit_exceeded, pager_.path(), "one row needs more than the ", pager_.commit_pages_max(),
           " pages that a commit can hold; use shorter keys, or a larger Geometry::segment_bytes");
    }
    reached("txn.chunk_overflowed");
    budget_pages_ /= 2;
    return Retry::none;
  }

  Retry build(PageEditor& pages) override {
    built_from_ = platform::now();
    Chunk chunk(pages, budget_pages_);
    work_(chunk);
    return Retry::none;
  }

  Committer& committer() override { return lane_.committer(); }
  platform::Nanos built_from() const { return built_from_; }

 private:
  const Pager& pager_;
  Lane& lane_;
  const std::function<void(Chunk&)>& work_;
  uint32_t budget_pages_;
  platform::Nanos built_from_ = 0;
};

}  // namespace

// If others are committing, they get at least as long as the last chunk took. Alone, there is no pause.
void Chunker::leave_room() const {
  if (!last_position_ || pager_.ordered() == *last_position_) return;
  const platform::Nanos owed = std::min(last_duration_, room_max) - (platform::now() - last_ended_at_);
  if (owed > 0) platform::sleep_for(owed);
}

void Chunker::check_interrupt() const {
  call_.check_interrupted(pager_.path(), "a large transaction to be written");
}

LogPosition Chunker::commit(Lane& lane, const std::function<void(Chunk&)>& work) {
  leave_room();
  return commit_at_once(lane, work);
}

LogPosition Chunker::commit_at_once(Lane& lane, const std::function<void(Chunk&)>& work) {
  check_interrupt();
  ChunkChange chunk(pager_, lane, work, sometimes("txn.tiny_chunk") ? 1 : budget_pages());
  last_position_ = order(chunk, deadline());
  last_ended_at_ = platform::now();
  last_duration_ = last_ended_at_ - chunk.built_from();
  INVARIANT(last_position_);
  reached("txn.chunk_ordered");
  return last_position_.value();
}

}  // namespace wharf::txn
