#include "checkpoint/tray_writer.h"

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

void TrayWriter::ask_for(uint32_t first_group, uint32_t count) {
  const std::optional<uint32_t> next = piece_.trays().next_group(first_group);
  if (!next || *next >= first_group + count) return;
  for (const Sheaf& sheaf : piece_.trays().at(tray_of(grid_, first_group))) {
    if (!sheaf.is_unknown()) piece_.file().start_read(grid_.offset_of_block(sheaf.copies.first), sheaf.bytes);
  }
}

bool TrayWriter::take(uint32_t group, GroupVersions& versions) {
  if (!piece_.trays().has(group)) return true;
  reached("sweep.empties_tray");
  GroupVersions older;
  for (const Sheaf& sheaf : piece_.trays().at(tray_of(grid_, group))) {
    if (!sheaf.has(group) || sheaf.has_lapsed(piece_.root().serial)) continue;
    if (sheaf.is_unknown()) return false;
    reached("sweep.reads_part");
    SoundCopy sound = SoundCopy::none;
    unrecorded(
        "it is noted as damage below",
        [&] { sound = read_slot(piece_.file(), grid_, sheaf, sheaf.slot_of(group), bytes_); }, Errc::io);
    piece_.show_progress();
    if (sound != SoundCopy::first) piece_.note_damage();
    if (sound == SoundCopy::none && sheaf.is_mirror()) continue;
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
  piece_.trays().forget(group);
  return true;
}

void TrayWriter::add(uint32_t group, GroupVersions& versions) {
  PageVersions listed;
  move_versions(grid_, group, versions, listed);
  add(std::move(listed));
}

void TrayWriter::add(PageVersions versions) {
  for (PageVersion& one : versions) {
    if (!added_.empty() && tray_of_page(added_.back().page) != tray_of_page(one.page)) finish();
    piece_.root().page_limit = std::max(piece_.root().page_limit, one.page + 1);
    added_.push_back(std::move(one));
  }
}

// Those that still count. False if some of them are damaged.
bool TrayWriter::read_all(const Sheaf& sheaf, PageVersions& into) {
  if (sheaf.is_unknown()) return false;
  reached("sweep.reads_part");
  const uint32_t number = tray_of_page(added_.front().page);
  const uint32_t first_group = number * groups_per_tray(grid_);
  bool is_whole = true;
  const auto keep = [&](PageId page, const VersionHeader& header, ByteSpan delta) {
    if (tray_of_page(page) != number || !sheaf.has(grid_.group_of(page))) return;
    into.push_back({page, {header, {delta.data(), delta.size()}}});
    if (into.size() % versions_per_progress == 0) piece_.show_progress();
  };
  const auto note_lost = [&](uint32_t slot) {
    for (uint32_t group = first_group; tray_of(grid_, group) == number; ++group)
      is_whole &= sheaf.slot_of(group) != slot || !sheaf.has(group);
  };
  if (!read_sheaf(piece_.file(), grid_, sheaf, keep, note_lost)) piece_.note_damage();
  piece_.show_progress();
  return is_whole;
}

void TrayWriter::join(PageVersions& versions) const {
  std::vector<std::pair<std::pair<PageId, LogPosition>, size_t>> order;
  order.reserve(versions.size());
  for (const PageVersion& one : versions)
    order.emplace_back(std::pair(one.page, one.version.header.stamp), order.size());
  std::ranges::sort(order);
  piece_.show_progress();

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
  piece_.show_progress();
}

Sheaf write_sheaf(RootWriter& piece, const PageVersions& versions) {
  const Grid& grid = piece.grid();
  if (stored_bytes(versions) > SheafRef::bytes_max / 2) {
    fail(Errc::io, piece.file().path(), "has too many changes near page ", versions.front().page,
         " that damage keeps out of their places; check the disk, and salvage the database");
  }
  Buffer bytes;
  Sheaf sheaf{encode_sheaf(versions, grid, bytes), std::vector<uint64_t>(groups_per_tray(grid) / 64)};
  for (const PageVersion& one : versions) sheaf.add(grid.group_of(one.page));
  std::ranges::fill(bytes.extend(grid.offset_of_block(sheaf.blocks(grid)) - sheaf.bytes), '\0');
  sheaf.copies.first = piece.write(bytes).blocks(grid).first;
  sheaf.copies.second = piece.write(bytes).blocks(grid).first;
  return sheaf;
}

void TrayWriter::finish() {
  if (added_.empty()) return;
  reached("sweep.writes_sheaf");
  const uint32_t number = tray_of_page(added_.front().page);
  piece_.trays().get_past_loss(number);
  Tray tray = piece_.trays().at(number);
  const Tray mirrors(tray.begin(), std::ranges::find_if_not(tray, &Sheaf::is_mirror));
  tray.erase(tray.begin(), tray.begin() + std::ssize(mirrors));
  for (const size_t kept = choose_sheaves(tray, stored_bytes(added_), grid_, scramble(piece_.root().serial));
       tray.size() > kept; tray.pop_back()) {
    PageVersions older;
    const bool seems_damaged =
        mirrors.size() + tray.size() < piece_.trays().sheaves_max(number) && sometimes("sweep.leaves_sheaf");
    if (seems_damaged || !read_all(tray.back(), older)) break;
    reached("sweep.merges_sheaves");
    std::ranges::move(older, std::back_inserter(added_));
  }
  join(added_);
  tray.push_back(write_sheaf(piece_, added_));
  tray.insert(tray.begin(), mirrors.begin(), mirrors.end());
  piece_.trays().set(number, std::move(tray));
  added_.clear();
}

}  // namespace wharf
