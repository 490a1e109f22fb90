#include "checkpoint/carrier.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr uint32_t framing_bytes = sizeof(RecordHeader) + sizeof(EntryHeader);

AtomicPair<LogPosition>& carry_hint(const Region& region, PageId id) {
  return region->checkpoint.last_carried[id % region->checkpoint.last_carried.size()];
}

}  // namespace

bool any_announced(const Region& region, PageRun pages) {
  return region.count_live(&Slot::pages,
                           [&](uint64_t run) { return PageRun::unpack(run).overlaps(pages); }) != 0;
}

Carrier::Carrier(const Log& log, Appender& appender, PageBuilder& versions)
    : log_(log), region_(log.region()), appender_(appender), builder_(versions) {}

void Carrier::begin(Horizon horizon, LogPosition next_horizon) {
  horizon_ = horizon;
  next_horizon_ = next_horizon;
  links_.clear();
  announced_.clear();
  region_.for_each_live(
      &Slot::pages, [](uint64_t) { return true; },
      [&](uint64_t run, const Slot& slot) {
        if (slot.pages_horizon.load() == horizon.position) return;  // it writes what we would
        announced_.push_back(PageRun::unpack(run));
      });
}

bool Carrier::must_carry(PageId id) const {
  return std::ranges::any_of(announced_, [&](const PageRun& run) { return id - run.first < run.count; });
}

// Asked before any page is carried. Otherwise each attempt would add its images to the log, and then fail.
void Carrier::check_room_for(std::span<const PageId> pages) const {
  const size_t links = links_.size() + must_carry(checkpoint_page) +
                       std::ranges::count_if(pages, [&](PageId id) { return must_carry(id); });
  if (appender_.fits_a_segment(framing_bytes + links * sizeof(Link))) return;
  fail(Errc::no_space, log_.file().path(), "cannot list the ", links,
       " pages that stopped processes were about to write; resume or end them");
}

void Carrier::carry(PageId id, ByteSpan image, const Deadline& deadline) {
  std::optional<LogPosition> position = find_image(id, image, deadline);
  if (!position) {
    if (log_.reset().horizon_position() != horizon_.position)
      throw Overtaken{};  // it would only waste the log's reserve
    position = append_entry(RecordKind::carry, id, image, deadline);
    carry_hint(region_, id).raise({*position, id});
    region_->counters.carried_pages.add();
  }
  keep(id, *position);
}

// The last checkpoint, or another attempt at this one, may have carried the same version. It also retained
// what older snapshots see, so its link will do.
std::optional<LogPosition> Carrier::find_image(PageId id, ByteSpan image, const Deadline& deadline) {
  const auto& listed = builder_.carried(horizon_);
  const auto found = listed.find(id);
  const Pair hint = carry_hint(region_, id).load();
  const LogPosition newest = std::max(found != listed.end() ? found->second : no_position,
                                      hint.value == id ? hint.key : no_position);
  if (newest < next_horizon_) return std::nullopt;
  appender_.await_durable(newest + 1, deadline);
  Buffer buffer;
  const ByteSpan earlier = log_.read_entry({newest, 0, id}, buffer).delta(buffer);
  constexpr size_t link_bytes = sizeof(PageHeader::older);
  if (!std::ranges::equal(earlier.subspan(link_bytes), image.subspan(link_bytes))) return std::nullopt;
  reached("checkpoint.carried_already");
  return newest;
}

LogPosition Carrier::finish(const Deadline& deadline) {
  LogPosition list{};
  if (!empty()) {
    const ByteSpan links(reinterpret_cast<const char*>(links_.data()), links_.size() * sizeof(Link));
    list = append_entry(RecordKind::carry_list, file_header_page, links, deadline);
    appender_.await_durable(list + 1, deadline);
  }
  const uint64_t bytes = links_.size() * (framing_bytes + region_.header().page_bytes + sizeof(Link));
  if (log_.reset().horizon_position() == horizon_.position) region_->checkpoint.carried_bytes.set(bytes);
  return list;
}

// Orders a record of one entry, which holds `payload` in place of a delta, and returns the entry's position.
LogPosition Carrier::append_entry(RecordKind kind, PageId id, ByteSpan payload, const Deadline& deadline) {
  const EntryHeader entry{.previous = {.page = id}, .delta_bytes = static_cast<uint32_t>(payload.size())};
  const auto encode = [&](Buffer& record, LogPosition position, StagedAt /*staged*/) {
    record.append(bytes_of(entry));
    record.append(payload);
    seal(record.span().subspan(sizeof(RecordHeader)), number_of(position + sizeof(RecordHeader)));
  };
  return appender_.append(kind, encode, deadline) - entry.bytes();
}

}  // namespace wharf
