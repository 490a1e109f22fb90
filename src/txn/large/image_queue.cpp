#include "txn/large/image_queue.h"

#include "base/hooks.h"

namespace wharf::txn {
namespace {

// A piece costs two syncs, and so does logging about this many groups.
constexpr size_t placed_groups_min = 4;
constexpr uint64_t threaded_bytes_min = 1 << 20;  // less is built too quickly for a thread to gain anything

}  // namespace

ImageQueue::~ImageQueue() {
  for (Buffer& pages : emptied_) spares_.give_back(std::move(pages));
}

Buffer ImageQueue::blank_pages() {
  if (emptied_.empty()) emptied_.push_back(spares_.take(grid_.offset_of_block(grid_.group_pages)));
  Buffer pages = std::move(emptied_.back());
  emptied_.pop_back();
  pages.clear();
  pages.extend(grid_.offset_of_block(grid_.group_pages));
  return pages;
}

void ImageQueue::add(NewImage image, const Caller& caller) {
  const uint64_t bytes = image.pages.size() * (queued_.size() + 1);
  queued_.push_back(std::move(image));
  reached("txn.queued_image");
  if (bytes >= uint64_t{segments_per_step} * handle_.log().region().header().segment_bytes ||
      sometimes("place.small_piece"))
    send(caller, bytes >= threaded_bytes_min || sometimes("place.in_background"));
}

void ImageQueue::finish(const Caller& caller) {
  if (queued_.size() >= placed_groups_min) send(caller, false);
  collect(caller);
  if (placer_) placer_->note_logged_ends();
  sent_.swap(queued_);
  collect(caller);
}

void ImageQueue::discard() noexcept {
  thread_.reset();
  sent_.clear();
  queued_.clear();
}

// After a failure the rest of the work goes through the log. That way knows what to do about a full disk, and reports
// trouble that lasts.
void ImageQueue::send(const Caller& caller, bool in_background) {
  collect(caller);
  sent_.swap(queued_);
  if (!is_open()) return;
  has_failed_ = !handle_.errors().attempt("place.prepare", [&] {
    if (!placer_) placer_ = handle_.placer();
    placer_->prepare(sent_, caller.bytes_to_come, caller.deadline());
  });
  if (has_failed_) return;
  const auto place = [this] {
    sending_failed_ = !handle_.errors().attempt("place.piece", [this] { placer_->place(sent_); });
  };
  if (!in_background || !handle_.errors().attempt("place.thread", [&] { thread_.emplace(place); })) place();
}

void ImageQueue::collect(const Caller& caller) {
  thread_.reset();
  has_failed_ |= sending_failed_;
  for (NewImage& image : std::exchange(sent_, {})) {
    for (uint32_t index = 0; !image.is_placed && index < grid_.group_pages; ++index) {
      caller.log_body(grid_.first_page(image.group) + index,
                      body_of(image.pages.span().subspan(grid_.offset_of_block(index), grid_.page_bytes)));
    }
    emptied_.push_back(std::move(image.pages));
  }
}

}  // namespace wharf::txn
