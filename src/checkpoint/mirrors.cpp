#include "checkpoint/mirrors.h"

#include <algorithm>
#include <map>

#include "base/hooks.h"
#include "base/plain_reader.h"
#include "checkpoint/tray_writer.h"
#include "tree/listed_trees.h"

namespace wharf {
namespace {

// In one tray. A catalogue of thousands of tables stays in one mirror, and the pages that often change go in the other.
constexpr ptrdiff_t mirrors_max = 2;
constexpr uint32_t small_mirror_blocks = 8;

// The pages all belong to that tray.
void renew_in_tray(RootWriter& piece, PageBuilder& builder, uint32_t number, std::vector<PageId> pages) {
  const Grid& grid = piece.grid();
  Tray tray = piece.trays().at(number);
  const auto has_lapsed = [&](const Sheaf& sheaf) { return sheaf.has_lapsed(piece.root().serial); };
  if (std::ranges::any_of(tray, &Sheaf::is_unknown)) return;
  if (std::erase_if(tray, has_lapsed) != 0) {
    reached("sweep.drops_lapsed_mirror");
    piece.trays().set(number, tray);
  }
  const auto is_in_tray = [&](PageId id) { return has_group(tray, grid.group_of(id)); };
  if (std::ranges::all_of(pages, is_in_tray)) return;

  // A mirror comes before the tray's changes, so it cannot be made again for a group that has some.
  const auto has_changes = [&](PageId id) { return piece.trays().has_changes(grid.group_of(id)); };
  if (std::ranges::none_of(pages, has_changes)) {
    const bool are_too_many = std::ranges::count_if(tray, &Sheaf::is_mirror) >= mirrors_max;
    std::erase_if(tray, [&](const Sheaf& sheaf) {
      return sheaf.is_mirror() && (are_too_many || grid.blocks_for(sheaf.bytes) <= small_mirror_blocks);
    });
  }
  if (std::ranges::count_if(tray, &Sheaf::is_mirror) >= mirrors_max ||
      tray.size() >= piece.trays().sheaves_max(number))
    return;

  std::erase_if(pages, is_in_tray);
  PageVersions versions;
  std::vector<char> page(grid.page_bytes);
  for (const PageId id : pages) {
    const uint32_t group = grid.group_of(id);
    const auto read = [&] { builder.probe(id, piece.root().floor_of(group), page); };
    const Line line = piece.map().line(group);
    const bool may_be_stored = (line.pages() & page_bit(grid.index_of(id))) != 0 || line.lost != 0 ||
                               piece.map().is_unreadable(group);
    // A page that was placed after that floor has no older version, which can pass for one that has expired.
    if (may_be_stored && !caught(read, Errc::corrupt, Errc::io, Errc::snapshot_expired))
      versions.push_back({id, whole_version(page)});
    piece.show_progress();
  }
  if (versions.empty()) return;
  reached("sweep.writes_mirror");
  Sheaf mirror = write_sheaf(piece, versions);
  mirror.newest = no_position;
  mirror.serial = static_cast<uint32_t>(piece.root().serial);
  tray.insert(tray.begin(), std::move(mirror));
  piece.trays().set(number, std::move(tray));
}

}  // namespace

void renew_mirrors(RootWriter& piece, PageBuilder& pages) {
  const Grid& grid = piece.grid();
  PlainReader reader(
      grid.page_bytes, piece.file().path(),
      [&](PageId id, MutableBytes page) { pages.probe(id, piece.root().target, page); },
      [](PageId /*first*/, uint32_t /*count*/) {});
  std::map<uint32_t, std::vector<PageId>> by_tray;
  for (const PageId id : tree::catalogue_pages(reader))
    by_tray[tray_of(grid, grid.group_of(id))].push_back(id);
  for (auto& [number, ids] : by_tray) renew_in_tray(piece, pages, number, std::move(ids));
}

}  // namespace wharf
