#include "checkpoint/image_builder.h"

#include "base/hooks.h"

namespace wharf {
namespace {

void link_older(MutableBytes page, RetainedAt older) {
  store(page.data() + offsetof(PageHeader, older), older);
}

}  // namespace

ImageBuilder::ImageBuilder(const Log& log, const FileSet& files, RetainedWriter& retained)
    : pages_(log, files),
      retained_(retained),
      base_(log.region().page_bytes()),
      trial_(log.region().page_bytes()) {}

void ImageBuilder::build(PageId id, Horizon horizon, LogPosition target, MutableBytes image) {
  const Link newest = pages_.newest_entry(id, horizon.position);
  pages_.find_chain(newest, horizon.position, target);
  if (retained_.snapshots().empty()) {
    if (pages_.needs_base()) pages_.read_base(id, horizon, image);
    pages_.apply_chain(id, image);
    return;
  }
  read_steady_base(id, horizon);
  std::ranges::copy(base_, image.begin());
  pages_.apply_chain(id, image);
  // A base with the final stamp was carried, or written by another checkpointer, who did the retaining.
  const PageHeader base = header_of(base_);
  link_older(image, base.stamp == header_of(image).stamp ? base.older : retain(id, newest, horizon, image));
}

// The link is outside the checksum, so make sure that it belongs with the stamp beside it. A write moves
// from the start of a page to its end, so if we saw any of one, a second look at the header shows it.
void ImageBuilder::read_steady_base(PageId id, Horizon horizon) {
  do {
    pages_.read_base(id, horizon, base_);
    pages_.read_base(id, horizon, trial_);
  } while (std::memcmp(base_.data(), trial_.data(), sizeof(PageHeader)) != 0);
}

ImageBuilder::Kept& ImageBuilder::next_kept(ByteSpan page) {
  if (kept_count_ == kept_.size()) kept_.emplace_back();
  Kept& kept = kept_[kept_count_];
  kept.page.assign(page.begin(), page.end());
  kept.whole = false;
  return kept;
}

RetainedAt ImageBuilder::retain(PageId id, Link newest, Horizon horizon, ByteSpan image) {
  const bool base_intact = is_intact(base_, id);
  kept_count_ = 0;
  ByteSpan newer = image;
  RetainedAt older = 0;
  for (const LogPosition snapshot : retained_.snapshots()) {
    if (header_of(newer).stamp < snapshot) continue;  // it sees a version that is already taken care of
    if (base_intact && header_of(base_).stamp >= snapshot) {
      older = link_to_retained(id, snapshot, newer);
      break;
    }
    Kept& kept = next_kept(base_);
    pages_.find_chain(newest, horizon.position, snapshot);
    const bool is_base = !pages_.has_changes();
    pages_.apply_chain(id, kept.page);
    if (is_base ? !base_intact : !is_intact(kept.page, id)) break;  // the page did not exist yet
    kept.seen_until = snapshot;
    newer = kept.page;
    ++kept_count_;
  }
  for (size_t index = kept_count_; index-- > 0;) {
    Kept& kept = kept_[index];
    link_older(kept.page, older);
    const ByteSpan from = index == 0 ? image : ByteSpan(kept_[index - 1].page);
    older = retained_.keep(kept.page, kept.whole ? ByteSpan() : from, kept.seen_until);
  }
  return older;
}

// The snapshot's version was retained by an earlier checkpoint, as a delta from a version that nobody may
// need now. If that delta also works from `newer`, as it does when the same bytes keep changing, it is
// linked again. Otherwise it is replaced: by a whole page once it has grown, which then works for good.
RetainedAt ImageBuilder::link_to_retained(PageId id, LogPosition snapshot, ByteSpan newer) {
  Kept& kept = next_kept(base_);
  RetainedAt at = 0;
  std::optional<RetainedHeader> record;
  do {
    at = header_of(kept.page).older;
    record = pages_.retained().step_back(id, kept.page);
    if (!record) return 0;
  } while (record->stamp >= snapshot);

  std::ranges::copy(newer, trial_.begin());
  link_older(trial_, at);
  if (pages_.retained().step_back(id, trial_) && trial_ == kept.page) {
    reached("retained.linked_again");
    return at;
  }
  reached("retained.replaced");
  kept.seen_until = record->seen_until;
  kept.whole = record->delta_bytes > kept.page.size() / 4;
  ++kept_count_;
  return record->older;
}

}  // namespace wharf
