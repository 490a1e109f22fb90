#include "checkpoint/delta_buffer_writer.h"

#include "base/hooks.h"
#include "checkpoint/merge_policy.h"

namespace wharf {
namespace {

constexpr size_t versions_per_progress = 4096;

}  // namespace

void move_versions(const Grid& grid, uint32_t group, GroupVersions& versions, PageVersions& into) {
  for (const uint32_t index : indexes_of(versions.pages())) {
    for (Version& version : versions[index])
      into.push_back({grid.first_page(group) + index, std::move(version)});
  }
  versions.clear();
}

uint64_t stored_bytes(const PageVersions& versions) {
  uint64_t bytes = 0;
  for (const PageVersion& one : versions) bytes += stored_bytes(one.version);
  return bytes;
}

void DeltaBufferWriter::ask_for(uint32_t first_group, uint32_t count) {
  const std::optional<uint32_t> next = step_.delta_buffers().next_group(first_group);
  if (!next || *next >= first_group + count) return;
  for (const DeltaRun& delta_run : step_.delta_buffers().at(delta_buffer_of(grid_, first_group))) {
    if (!delta_run.is_unknown())
      step_.file().start_read(grid_.offset_of_block(delta_run.copies.first), delta_run.bytes);
  }
}

bool DeltaBufferWriter::take(uint32_t group, GroupVersions& versions) {
  if (!step_.delta_buffers().has(group)) return true;
  reached("sweep.empties_delta_buffer");
  GroupVersions older;
  for (const DeltaRun& delta_run : step_.delta_buffers().at(delta_buffer_of(grid_, group))) {
    if (!delta_run.has(group) || delta_run.has_lapsed(step_.root().serial)) continue;
    if (delta_run.is_unknown()) return false;
    reached("sweep.reads_part");
    SoundCopy sound = SoundCopy::none;
    unrecorded(
        "it is noted as damage below",
        [&] { sound = read_slot(step_.file(), grid_, delta_run, delta_run.slot_of(group), bytes_); },
        Errc::io);
    step_.show_progress();
    if (sound != SoundCopy::first) step_.note_damage();
    if (sound == SoundCopy::none && delta_run.is_mirror()) continue;
    if (sound == SoundCopy::none) return false;
    for_each_in_slot(bytes_.span(), [&](PageId page, const VersionHeader& header, ByteSpan delta) {
      if (grid_.group_of(page) == group)
        older[grid_.index_of(page)].push_back({header, {delta.data(), delta.size()}});
    });
  }
  for (const uint32_t index : indexes_of(older.pages())) {
    std::ranges::move(versions[index], std::back_inserter(older[index]));
    versions[index] = std::move(older[index]);
  }
  step_.delta_buffers().forget(group);
  return true;
}

void DeltaBufferWriter::add(uint32_t group, GroupVersions& versions) {
  PageVersions listed;
  move_versions(grid_, group, versions, listed);
  add(std::move(listed));
}

void DeltaBufferWriter::add(PageVersions versions) {
  for (PageVersion& one : versions) {
    if (!added_.empty() && delta_buffer_of_page(added_.back().page) != delta_buffer_of_page(one.page))
      finish();
    step_.root().page_limit = std::max(step_.root().page_limit, one.page + 1);
    added_.push_back(std::move(one));
  }
}

// Those that still count. False if some of them are damaged.
bool DeltaBufferWriter::read_all(const DeltaRun& delta_run, PageVersions& into) {
  if (delta_run.is_unknown()) return false;
  reached("sweep.reads_part");
  const uint32_t number = delta_buffer_of_page(added_.front().page);
  const uint32_t first_group = number * groups_per_delta_buffer(grid_);
  bool is_whole = true;
  const auto keep = [&](PageId page, const VersionHeader& header, ByteSpan delta) {
    if (delta_buffer_of_page(page) != number || !delta_run.has(grid_.group_of(page))) return;
    into.push_back({page, {header, {delta.data(), delta.size()}}});
    if (into.size() % versions_per_progress == 0) step_.show_progress();
  };
  const auto note_lost = [&](uint32_t slot) {
    for (uint32_t group = first_group; delta_buffer_of(grid_, group) == number; ++group)
      is_whole &= delta_run.slot_of(group) != slot || !delta_run.has(group);
  };
  if (!read_delta_run(step_.file(), grid_, delta_run, keep, note_lost)) step_.note_damage();
  step_.show_progress();
  return is_whole;
}

void DeltaBufferWriter::join(PageVersions& versions) const {
  std::vector<std::pair<std::pair<PageId, LogPosition>, size_t>> order;
  order.reserve(versions.size());
  for (const PageVersion& one : versions)
    order.emplace_back(std::pair(one.page, one.version.header.stamp), order.size());
  std::ranges::sort(order);
  step_.show_progress();

  PageVersions joined;
  joined.reserve(versions.size());
  Overlay overlay(grid_.page_bytes - sizeof(PageHeader));
  Versions of_page;
  for (size_t at = 0; at < order.size(); of_page.clear()) {
    const PageId page = order[at].first.first;
    for (; at < order.size() && order[at].first.first == page; ++at)
      of_page.push_back(std::move(versions[order[at].second].version));
    join_versions(of_page, snapshots_, overlay);
    for (Version& version : of_page) joined.push_back({page, std::move(version)});
  }
  versions = std::move(joined);
  step_.show_progress();
}

DeltaRun write_delta_run(RootWriter& step, const PageVersions& versions) {
  const Grid& grid = step.grid();
  if (stored_bytes(versions) > DeltaRunRef::bytes_max / 2) {
    fail(Errc::io, step.file().path(), "has too many changes near page ", versions.front().page,
         " that damage keeps out of their places; check the disk, and salvage the database");
  }
  Buffer bytes;
  DeltaRun delta_run{encode_delta_run(versions, grid, bytes),
                     std::vector<uint64_t>(groups_per_delta_buffer(grid) / 64)};
  for (const PageVersion& one : versions) delta_run.add(grid.group_of(one.page));
  std::ranges::fill(bytes.extend(grid.offset_of_block(delta_run.blocks(grid)) - delta_run.bytes), '\0');
  delta_run.copies.first = step.write(bytes).blocks(grid).first;
  delta_run.copies.second = step.write(bytes).blocks(grid).first;
  return delta_run;
}

void DeltaBufferWriter::finish() {
  if (added_.empty()) return;
  reached("sweep.writes_delta_run");
  const uint32_t number = delta_buffer_of_page(added_.front().page);
  step_.delta_buffers().get_past_loss(number);
  DeltaBuffer delta_buffer = step_.delta_buffers().at(number);
  const DeltaBuffer mirrors(delta_buffer.begin(),
                            std::ranges::find_if_not(delta_buffer, &DeltaRun::is_mirror));
  delta_buffer.erase(delta_buffer.begin(), delta_buffer.begin() + std::ssize(mirrors));
  for (const size_t kept =
           choose_delta_runs(delta_buffer, stored_bytes(added_), grid_, scramble(step_.root().serial));
       delta_buffer.size() > kept; delta_buffer.pop_back()) {
    PageVersions older;
    const bool seems_damaged =
        mirrors.size() + delta_buffer.size() < step_.delta_buffers().delta_runs_max(number) &&
        sometimes("sweep.leaves_delta_run");
    if (seems_damaged || !read_all(delta_buffer.back(), older)) break;
    reached("sweep.merges_delta_runs");
    std::ranges::move(older, std::back_inserter(added_));
  }
  join(added_);
  delta_buffer.push_back(write_delta_run(step_, added_));
  step_.note_delta_run(delta_buffer.back(), delta_buffer.size() - 1, added_);
  delta_buffer.insert(delta_buffer.begin(), mirrors.begin(), mirrors.end());
  step_.delta_buffers().set(number, std::move(delta_buffer));
  added_.clear();
}

}  // namespace wharf
