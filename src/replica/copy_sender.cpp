#include "replica/copy_sender.h"

#include "history/history.h"
#include "tree/hidden.h"
#include "tree/space.h"

namespace wharf::replica {
namespace {

constexpr uint32_t reads_per_byte_wanted = 8;  // so that a part in which little has changed still comes soon

// The runs are in order.
bool is_among(const std::vector<tree::Run>& runs, PageId id) {
  const auto next = std::ranges::upper_bound(runs, id, {}, &tree::Run::first);
  return next != runs.begin() && id < std::prev(next)->end();
}

}  // namespace

CopySender::CopySender(Pager& pager, Replica& replica)
    : lane_(pager.cold_lane()), builder_(pager.log(), pager.files()), grid_(grid_of(pager.log().region())) {
  const Region& region = pager.log().region();
  const LogPosition position = lane_->pin(Start::durable);
  const CommitNumber number = lane_->point().number;
  const Epoch epoch = History(region, *lane_).epoch_of(number);
  const std::optional<Place> place = replica.place_of(number);
  if (!place) fail(Errc::busy, pager.path(), "keeps too little of its log for a copy to begin");
  source_ = {.database_id = region.header().database_id,
             .first_epoch = region->history.first_epoch.load(),
             .point = {*place, epoch.tag},
             .history_end = {std::min(position, epoch.end), number},
             .position = position,
             .page_bytes = region.header().page_bytes,
             .segment_bytes = region.header().segment_bytes,
             .page_count = tree::page_count(*lane_),
             .root_features = static_cast<uint32_t>(region->checkpoint.features.load())};
}

void CopySender::list_unused_pages() {
  tree::walk_free_pages(
      *lane_, [&](tree::Run run) { free_.push_back(run); }, [](PageId /*id*/) {});
  for (const tree::HiddenTree& hidden : tree::list_hidden(*lane_))
    reserved_.insert(reserved_.end(), hidden.reserved.begin(), hidden.reserved.end());
  std::ranges::sort(free_, {}, &tree::Run::first);
  std::ranges::sort(reserved_, {}, &tree::Run::first);
}

CopySender::Part CopySender::read(PageId first, const CopySince& since, size_t bytes_wanted) {
  if (!std::exchange(has_lists_, true)) list_unused_pages();
  Part part{.bytes = std::string(sizeof(CopyHeader), '\0'), .end = std::min(first, source_.page_count)};
  part.bytes.reserve(sizeof(CopyHeader) + bytes_wanted + grid_.offset_of_block(grid_.group_pages));
  const uint64_t pages_ahead = 2 * bytes_wanted / grid_.page_bytes;
  builder_.prefetch(part.end, std::min<uint64_t>(pages_ahead, source_.page_count - part.end));
  do {
    const PageId end = std::min<uint64_t>(uint64_t{part.end} + grid_.group_pages - grid_.index_of(part.end),
                                          source_.page_count);
    for (PageId id = std::max(part.end, first_user_page); id < end; ++id)
      add_page(id, id < since.staged_end ? since.staged.value_or(since.own) : since.own, part);
    part.end = end;
  } while (part.end < source_.page_count && part.bytes.size() < bytes_wanted &&
           part.bytes_read < reads_per_byte_wanted * bytes_wanted);
  store(part.bytes.data(), CopyHeader{source_, part.end, since.staged ? 1U : 0U});
  return part;
}

void CopySender::add_page(PageId id, LogPosition since, Part& part) {
  if (is_among(free_, id)) return;
  const size_t start = part.bytes.size();
  part.bytes.resize(start + grid_.page_bytes);
  part.bytes_read += grid_.page_bytes;
  const MutableBytes page(&part.bytes[start], grid_.page_bytes);
  const auto read = [&] { builder_.read(id, source_.position, true, page); };
  bool is_written = true;
  // The space page is written by the first allocation.
  if (is_among(reserved_, id) ||
      (id == tree::space_page && tree::read_root_record(*lane_).has_space_page == 0)) {
    is_written = !caught(read, Errc::corrupt);
  } else {
    read();
  }
  if (!is_written || header_of(page).stamp < since) part.bytes.resize(start);
}

}  // namespace wharf::replica
