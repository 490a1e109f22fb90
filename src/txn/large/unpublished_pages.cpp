#include "txn/large/unpublished_pages.h"

#include "base/hooks.h"
#include "tree/catalog.h"

namespace wharf::txn {
namespace {

void copy_padded(ByteSpan body, MutableBytes into) {
  std::fill(std::copy(body.begin(), body.end(), into.data()), into.data() + into.size(), '\0');
}

}  // namespace

UnpublishedPages::UnpublishedPages(Engine& engine, Lane& lane, const Chunker& chunker,
                                   uint32_t expected_pages, std::shared_ptr<ImageQueue> images)
    : engine_(engine),
      lane_(&lane),
      chunker_(chunker),
      expected_pages_(expected_pages),
      images_(images ? std::move(images)
                     : std::make_shared<ImageQueue>(engine.handle(), engine.spare_buffers())) {
  // It tells a backup how old the pages that it leaves out can be.
  const LogPosition start = engine.handle().ordered();
  chunker_.commit(lane,
                  [&](Chunk& pages) { hidden_id_ = engine.cleanup().add_hidden(lane, pages, 0, start).id; });
}

UnpublishedPages::~UnpublishedPages() {
  engine_.spare_buffers().give_back(std::move(image_.pages));
  engine_.spare_buffers().give_back(std::move(pending_bodies_));
  if (hidden_id_ == 0) return;
  // A load goes on if one of its trees could not be begun, and the queue then holds only the others' pages.
  if (acquired_pages_ != 0) images_->discard();
  engine_.cleanup().abandon(*lane_, hidden_id_);
}

// Past what is expected, each request adds half to those before it, which bounds both their number and the
// unused share.
tree::Run UnpublishedPages::take(uint32_t wanted) {
  constexpr uint32_t blind_request_pages_min = 16;
  if (unused_.empty()) {
    const uint32_t ahead = acquired_pages_ < expected_pages_ ? expected_pages_ - acquired_pages_
                                                             : (acquired_pages_ - expected_pages_) / 2;
    acquire(std::max({wanted, ahead, expected_pages_ == 0 ? blind_request_pages_min : 1}));
  }
  tree::Run& rest = unused_.front();
  const tree::Run run{rest.first, std::min(wanted, rest.count)};
  rest = {run.first + run.count, rest.count - run.count};
  if (rest.count == 0) unused_.pop_front();
  return run;
}

// Garbage is freed before the file is lengthened, or a load that is killed and started again would lengthen it each time.
void UnpublishedPages::acquire(uint32_t count) {
  std::vector<tree::Run> runs;
  bool lent = false;
  while (runs.empty()) {
    const bool has_garbage = engine_.cleanup().has_garbage(*garbage_);
    owned_from_ = chunker_.commit(*lane_, [&](Chunk& pages) {
      runs = tree::lend_to_hidden(pages, hidden_id_, loans_, count);
      lent = !runs.empty();
      if (!lent && !has_garbage) runs = {tree::reserve_for_hidden(pages, hidden_id_, count)};
      // A loan asks for more than it needs, and gives the rest back.
      if (!lent) lane_->committer().leave_last_pages();
    });
    if (runs.empty()) engine_.cleanup().free_some(*lane_, chunker_, *garbage_);
  }
  if (lent) {
    reached("txn.bulk_borrowed");
    ++loans_;
  }
  unused_.assign(runs.begin(), runs.end());
  for (const tree::Run& run : runs) acquired_pages_ += run.count;
}

ImageQueue::Caller UnpublishedPages::as_caller() {
  uint64_t pages = 0;
  for (const tree::Run& run : unused_) pages += run.count;
  return {.deadline = [this] { return chunker_.deadline(); },
          .bytes_to_come = pages * lane_->page_bytes(),
          .log_body = [this](PageId id, ByteSpan body) { log_body(id, body); }};
}

MutableBytes UnpublishedPages::body_in_image(uint32_t index) {
  const Grid& grid = images_->grid();
  return body_of(image_.pages.span().subspan(grid.offset_of_block(index), grid.page_bytes));
}

void UnpublishedPages::write(PageId id, ByteSpan body) {
  const Grid& grid = images_->grid();
  if (id != grid.first_page(image_.group) + pages_in_image_) log_unfinished_image();
  if (pages_in_image_ == 0) {
    if (grid.index_of(id) != 0 || !images_->is_open()) return log_body(id, body);
    image_.group = grid.group_of(id);
    if (image_.pages.size() == 0) image_.pages = images_->blank_pages();
  }
  copy_padded(body, body_in_image(pages_in_image_));
  if (++pages_in_image_ < grid.group_pages) return;
  pages_in_image_ = 0;
  chunker_.check_interrupt();
  image_.seal(grid, owned_from_);
  images_->add(std::exchange(image_, {}), as_caller());
}

void UnpublishedPages::log_unfinished_image() {
  for (uint32_t index = 0, count = std::exchange(pages_in_image_, 0); index < count; ++index)
    log_body(images_->grid().first_page(image_.group) + index, body_in_image(index));
}

void UnpublishedPages::log_body(PageId id, ByteSpan body) {
  // A bulk load expects at most one page, and its trees may be many and small. So their buffers grow as needed.
  if (pending_bodies_.capacity() == 0 && expected_pages_ > 1) {
    const size_t bytes = size_t{chunker_.budget_pages()} * lane_->body_bytes();
    pending_bodies_ = engine_.spare_buffers().take(bytes);
    pending_bodies_.extend(bytes);
    pending_bodies_.clear();
  }
  copy_padded(body, pending_bodies_.extend(lane_->body_bytes()));
  pending_ids_.push_back(id);
  if (pending_ids_.size() >= chunker_.whole_pages_max()) log_pending();
}

void UnpublishedPages::sync() {
  log_unfinished_image();
  images_->finish(as_caller());
  log_pending();
}

void UnpublishedPages::log_pending() {
  if (pending_ids_.empty()) return;
  const size_t size = lane_->body_bytes();
  chunker_.commit(*lane_, [&](Chunk& pages) {
    for (size_t i = 0; i < pending_ids_.size(); ++i)
      std::memcpy(pages.create(pending_ids_[i]), pending_bodies_.data() + i * size, size);
  });
  chunker_.owe_most_room();
  reached("txn.wrote_layer_chunk");
  pending_ids_.clear();
  pending_bodies_.clear();
}

void UnpublishedPages::finish(const std::function<void(PageEditor&)>& adopt) {
  chunker_.commit(*lane_, [&](Chunk& pages) {
    spend(pages);
    adopt(pages);
  });
  note_spent();
}

void UnpublishedPages::spend(PageEditor& pages) const {
  tree::spend_hidden(pages, hidden_id_, {unused_.begin(), unused_.end()});
}

void UnpublishedPages::give_up() noexcept {
  if (hidden_id_ == 0) return;
  images_->discard();
  engine_.cleanup().note_abandoned(*lane_, std::exchange(hidden_id_, 0));
}

Hidden UnpublishedPages::finish_as_tree(PageId root) {
  Hidden tree{.root = root};
  finish([&](PageEditor& pages) { tree.id = engine_.cleanup().add_hidden(*lane_, pages, root).id; });
  return tree;
}

}  // namespace wharf::txn
