#include "read/retained.h"

#include <algorithm>

#include "base/fail.h"
#include "base/hooks.h"
#include "log/delta.h"
#include "log/record.h"
#include "log/reset.h"

namespace wharf {
namespace {

constexpr uint64_t unit_bytes = 16;
constexpr size_t first_read_bytes = 256;

BlockPool extent_pool(const Region& region) {
  return {region, region->retained.extents, region->retained.extent_count, &Slot::extent};
}

// The first extent is never free: it holds only the signature that marks the file as Wharf's.
uint32_t extents_cap(const Region& region) {
  return std::min<uint64_t>(1 + region.header().retained_bytes_max / retained_extent_bytes(region),
                            extents_max);
}

}  // namespace

std::optional<RetainedHeader> RetainedReader::step_back(PageId id, MutableBytes page) {
  const PageHeader newer = header_of(page);
  if (newer.older == 0) return std::nullopt;
  const uint64_t offset = newer.older * unit_bytes;
  record_.clear();
  size_t read = file_.read(offset, record_.extend(first_read_bytes));
  if (read < sizeof(RetainedHeader)) return std::nullopt;
  const auto header = load<RetainedHeader>(record_.data());
  if (header.delta_bytes > delta_bytes_max(page.size())) return std::nullopt;
  const size_t bytes = sizeof header + header.delta_bytes;
  if (bytes > first_read_bytes) read += file_.read(offset + read, record_.extend(bytes - first_read_bytes));
  if (read < bytes) return std::nullopt;

  const ByteSpan record = record_.span().first(bytes);
  if (!is_sealed(record, id) || header.stamp >= newer.stamp ||
      !apply_delta(record.subspan(sizeof header), body_of(page))) {
    return std::nullopt;
  }
  store(page.data(), PageHeader{header.older, id, header.page_checksum, header.stamp});
  return header;
}

std::vector<LogPosition> snapshots_before(const Region& region, LogPosition target) {
  const LogPosition expired_below = region->retained.expired_below.load();
  std::vector<LogPosition> snapshots;
  region.for_each_live(
      &Slot::snapshot, [&](LogPosition snapshot) { return snapshot < target && snapshot >= expired_below; },
      [&](LogPosition snapshot, const Slot&) { snapshots.push_back(snapshot); });
  std::ranges::sort(snapshots, std::greater());
  return snapshots;
}

RetainedWriter::RetainedWriter(const Region& region, const platform::File& file, Slot& slot)
    : region_(region),
      file_(file),
      slot_(slot),
      pool_(extent_pool(region)),
      extent_bytes_(retained_extent_bytes(region)) {}

void RetainedWriter::begin(LogPosition target) {
  target_ = target;
  extent_.reset();
  pending_.clear();
  refresh();
}

void RetainedWriter::expire_up_to(LogPosition snapshot) {
  reached("retained.snapshot_expired");
  region_->retained.expired_below.raise(snapshot + 1);
  std::erase_if(snapshots_, [&](LogPosition other) { return other <= snapshot; });
}

bool RetainedWriter::take_extent() {
  while (!snapshots_.empty()) {
    const LogPosition free_below = snapshots_.back() + 1;
    for (const uint32_t extent : pool_.free_blocks(number_of(free_below))) {
      if (!pool_.take(extent, number_of(free_below), number_of(target_))) continue;
      // As a flusher does: announce, then recheck that the extent has not been freed and taken meanwhile.
      extent_.emplace(slot_.extent, extent + 1);
      if (pool_[extent].tag.load() != number_of(target_)) {
        extent_.reset();
        continue;
      }
      pool_[extent].space.store(Block::allocated);
      flushed_offset_ = uint64_t{extent} * extent_bytes_;
      extent_end_ = uint64_t{extent + 1} * extent_bytes_;
      return true;
    }
    if (pool_.grow(extents_cap(region_))) continue;
    const LogPosition oldest = snapshots_.back();
    refresh();
    if (!snapshots_.empty() && snapshots_.back() == oldest) expire_up_to(oldest);
  }
  extent_.reset();
  return false;
}

RetainedAt RetainedWriter::keep(ByteSpan page, ByteSpan newer, LogPosition seen_until) {
  const PageHeader version = header_of(page);
  const ByteSpan body = body_of(page);
  record_.clear();
  const MutableBytes room =
      record_.extend(sizeof(RetainedHeader) + delta_bytes_max(body.size()) + unit_bytes);
  char* delta = room.data() + sizeof(RetainedHeader);
  const size_t delta_bytes =
      newer.empty() ? encode_whole(body, delta) : encode_delta(body_of(newer).data(), body, delta);
  store(room.data(), RetainedHeader{0, version.checksum, version.stamp, seen_until, version.older,
                                    static_cast<uint32_t>(delta_bytes)});
  seal(room.first(sizeof(RetainedHeader) + delta_bytes), version.id);
  std::fill_n(delta + delta_bytes, unit_bytes, 0);
  const ByteSpan record = room.first(round_up(sizeof(RetainedHeader) + delta_bytes, unit_bytes));

  if (!extent_ || flushed_offset_ + pending_.size() + record.size() > extent_end_) {
    flush();
    // Left to the kernel, the dirty extents would be written in one burst that stalls the log.
    if (extent_) file_.start_write_back(extent_end_ - extent_bytes_, extent_bytes_);
    extent_.reset();
    if (!take_extent()) return 0;
  }
  const uint64_t offset = flushed_offset_ + pending_.size();
  pending_.append(record);
  return offset / unit_bytes;
}

void RetainedWriter::flush() {
  if (pending_.size() == 0) return;
  reached("retained.before_write");
  region_.check_exactly();
  try {
    file_.write(flushed_offset_, pending_.span());
  } catch (const Error&) {  // a reader must not hold up the checkpoint
    if (!snapshots_.empty()) expire_up_to(snapshots_.front());
  }
  flushed_offset_ += pending_.size();
  pending_.clear();
}

void inherit_retained(const Region& region, const platform::File& file, bool after_crash) {
  const uint64_t bytes = file.status().size;
  const uint64_t extent_bytes = retained_extent_bytes(region);
  const uint64_t kept = std::clamp<uint64_t>(after_crash ? bytes / extent_bytes : 0, 1, extents_cap(region));
  if (bytes > kept * extent_bytes) file.truncate(kept * extent_bytes);
  region->retained.extents[0].tag.store(UINT64_MAX);
  for (uint32_t extent = 1; extent < kept; ++extent)
    region->retained.extents[extent].space.store(Block::allocated);
  region->retained.extent_count.store(kept);
}

bool trim_retained(const Region& region, const platform::File& file, Slot& slot, uint32_t keep) {
  const BlockPool pool = extent_pool(region);
  if (pool.count() <= keep) return false;
  const LogPosition horizon = Reset(region).horizon_position();
  const std::vector<LogPosition> snapshots = snapshots_before(region, horizon);
  const LogPosition free_below = (snapshots.empty() ? horizon : snapshots.back()) + 1;
  return pool.trim(slot, number_of(free_below), keep, file, retained_extent_bytes(region));
}

}  // namespace wharf
