#include "replica/copy_sender.h"

#include "history/history.h"
#include "tree/hidden.h"
#include "tree/page_use.h"

namespace wharf::replica {

CopySender::CopySender(Handle& handle, const std::function<std::optional<Place>(CommitNumber)>& place_of)
    : handle_(handle),
      lane_(handle.cold_lane()),
      builder_(handle.log(), handle.files()),
      grid_(grid_of(handle.log().region())) {
  const Region& region = handle.log().region();
  const LogPosition position = lane_->pin(Start::durable);
  const CommitNumber number = lane_->point().number;
  const Epoch epoch = History(region, *lane_).epoch_of(number);
  const std::optional<Place> place = place_of(number);
  if (!place) fail(Errc::busy, handle.path(), "keeps too little of its log for a copy to begin");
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

tree::Nonce CopySender::nonce() {
  return tree::nonce_of(*lane_, source_.point.place.number).value_or(0);
}

std::vector<Point> CopySender::epoch_ends() {
  std::vector<Point> ends{{source_.point.tag, source_.history_end.commit}};
  tree::search_ended_epochs(*lane_, [&](const Epoch& epoch) {
    ends.push_back({epoch.tag, epoch.last});
    return false;
  });
  return ends;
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
  Part part{.bytes = std::string(sizeof(CopyHeader), '\0')};
  const std::vector<tree::Run> runs = choose(first, since, bytes_wanted, part.end);
  part.bytes_read = grid_.offset_of_block(tree::pages_in(runs));
  part.bytes.reserve(sizeof(CopyHeader) + part.bytes_read);
  for (const tree::Run& run : runs) builder_.prefetch(run.first, run.count);
  for (const tree::Run& run : runs) {
    for (PageId id = run.first; id < run.end(); ++id) add_page(id, since.of(id), part);
  }
  store(part.bytes.data(), CopyHeader{source_, part.end, since.staged ? since.staged_end : 0});
  return part;
}

std::vector<tree::Run> CopySender::choose(PageId first, const CopySince& since, size_t bytes_wanted,
                                          PageId& end) {
  std::vector<tree::Run> runs;
  uint64_t bytes = 0;
  for (end = first; end < source_.page_count; ++end) {
    if (bytes >= bytes_wanted && grid_.index_of(end) == 0) break;
    if (end < first_user_page || !may_have_changed(end, since.of(end)) || tree::is_among(free_, end))
      continue;
    tree::append_run(runs, {end, 1});
    bytes += grid_.page_bytes;
  }
  return runs;
}

bool CopySender::may_have_changed(PageId id, LogPosition since) {
  if (since == no_position) return true;
  const auto found =
      changed_since_.try_emplace(since, handle_.log(), handle_.files().main_reader(), since, [] {});
  return found.first->second.has(id);
}

void CopySender::add_page(PageId id, LogPosition since, Part& part) {
  const size_t start = part.bytes.size();
  part.bytes.resize(start + grid_.page_bytes);
  const MutableBytes page(&part.bytes[start], grid_.page_bytes);
  const std::optional<Error> damage =
      caught([&] { builder_.read(id, source_.position, true, page); }, Errc::corrupt);
  if (damage) {
    // The space page is written by the first allocation.
    const bool is_unwritten = id == tree::space_page && tree::read_root_record(*lane_).has_space_page == 0;
    if (!is_unwritten && !tree::is_among(reserved_, id) && !is_leaked(id)) throw Error(*damage);
  }
  if (damage || header_of(page).stamp < since) part.bytes.resize(start);
}

// What is left of a damaged table that was dropped. Finding that takes a walk of everything.
bool CopySender::is_leaked(PageId id) {
  if (!leaked_) {
    leaked_ = tree::leaked_runs(*lane_).value_or(std::vector<tree::Run>());
    std::ranges::sort(*leaked_, {}, &tree::Run::first);
  }
  return tree::is_among(*leaked_, id);
}

}  // namespace wharf::replica
