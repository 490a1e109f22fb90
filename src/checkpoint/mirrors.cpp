#include "checkpoint/mirrors.h"

#include <algorithm>
#include <map>

#include "base/hooks.h"
#include "base/plain_reader.h"
#include "checkpoint/delta_buffer_writer.h"
#include "tree/listed_trees.h"

namespace wharf {
namespace {

// In one delta buffer. A catalogue of thousands of tables stays in one mirror, and the pages that often change go in the other.
constexpr ptrdiff_t mirrors_max = 2;
constexpr uint32_t small_mirror_blocks = 8;

// The pages all belong to that delta buffer.
void renew_in_delta_buffer(RootWriter& step, PageBuilder& builder, uint32_t number,
                           std::vector<PageId> pages) {
  const Grid& grid = step.grid();
  DeltaBuffer delta_buffer = step.delta_buffers().at(number);
  const auto has_lapsed = [&](const DeltaRun& delta_run) { return delta_run.has_lapsed(step.root().serial); };
  if (std::ranges::any_of(delta_buffer, &DeltaRun::is_unknown)) return;
  if (std::erase_if(delta_buffer, has_lapsed) != 0) {
    reached("sweep.drops_lapsed_mirror");
    step.delta_buffers().set(number, delta_buffer);
  }
  const auto is_in_delta_buffer = [&](PageId id) { return has_group(delta_buffer, grid.group_of(id)); };
  if (std::ranges::all_of(pages, is_in_delta_buffer)) return;

  // A mirror comes before the delta buffer's changes, so it cannot be made again for a group that has some.
  const auto has_changes = [&](PageId id) { return step.delta_buffers().has_changes(grid.group_of(id)); };
  if (std::ranges::none_of(pages, has_changes)) {
    const bool are_too_many = std::ranges::count_if(delta_buffer, &DeltaRun::is_mirror) >= mirrors_max;
    std::erase_if(delta_buffer, [&](const DeltaRun& delta_run) {
      return delta_run.is_mirror() &&
             (are_too_many || grid.blocks_for(delta_run.bytes) <= small_mirror_blocks);
    });
  }
  if (std::ranges::count_if(delta_buffer, &DeltaRun::is_mirror) >= mirrors_max ||
      delta_buffer.size() >= step.delta_buffers().delta_runs_max(number))
    return;

  std::erase_if(pages, is_in_delta_buffer);
  PageVersions versions;
  std::vector<char> page(grid.page_bytes);
  for (const PageId id : pages) {
    const uint32_t group = grid.group_of(id);
    const auto read = [&] { builder.probe(id, step.root().floor_of(group), page); };
    const Line line = step.map().line(group);
    const bool may_be_stored = (line.pages() & page_bit(grid.index_of(id))) != 0 || line.lost != 0 ||
                               step.map().is_unreadable(group);
    // A page that was placed after that floor has no older version, which can pass for one that has expired.
    if (may_be_stored && !caught(read, Errc::corrupt, Errc::io, Errc::snapshot_expired))
      versions.push_back({id, whole_version(page)});
    step.show_progress();
  }
  if (versions.empty()) return;
  reached("sweep.writes_mirror");
  DeltaRun mirror = write_delta_run(step, versions);
  mirror.newest = no_position;
  mirror.serial = static_cast<uint32_t>(step.root().serial);
  delta_buffer.insert(delta_buffer.begin(), std::move(mirror));
  step.delta_buffers().set(number, std::move(delta_buffer));
}

}  // namespace

void renew_mirrors(RootWriter& step, PageBuilder& pages) {
  const Grid& grid = step.grid();
  PlainReader reader(
      grid.page_bytes, step.file().path(),
      [&](PageId id, MutableBytes page) { pages.probe(id, step.root().target, page); },
      [](PageId /*first*/, uint32_t /*count*/) {});
  std::map<uint32_t, std::vector<PageId>> by_delta_buffer;
  for (const PageId id : tree::catalogue_pages(reader))
    by_delta_buffer[delta_buffer_of(grid, grid.group_of(id))].push_back(id);
  for (auto& [number, ids] : by_delta_buffer) renew_in_delta_buffer(step, pages, number, std::move(ids));
}

}  // namespace wharf
