#include "tree/check.h"

#include "api/state.h"
#include "base/hooks.h"
#include "base/page_image.h"
#include "ops/fork_guard.h"
#include "ops/metered_pages.h"
#include "ops/page_runs.h"
#include "ops/salvage/live_pages.h"
#include "ops/salvage/reading_team.h"
#include "store/audit.h"
#include "tree/hidden.h"
#include "tree/leaks.h"
#include "tree/listed_trees.h"
#include "txn/merge.h"

namespace wharf {
namespace ops {
namespace {

// Runs `action`, and lists the damage that it finds under `page`.
void note_damage(CheckReport& report, PageId page, const char* owner, const std::function<void()>& action) {
  if (const std::optional<Error> error = caught(action, Errc::corrupt, Errc::incompatible, Errc::io))
    report.damage.push_back({page, page * report.page_bytes, owner, error->what()});
}

// Reads also fail once the program has closed the handle's descriptors, and that is no damage.
void require_descriptors(const FileSet& files) {
  for (const platform::File* file : {&files.main_reader(), &files.side().log()}) file->status();
}

// The header's marks may be being written as we read them, so only damage that stays is real.
void check_header(const platform::File& file) {
  constexpr int looks = 20;
  for (int look = 1; look < looks; ++look) {
    if (succeeds([&] { read_file_header(file); })) return;
    platform::sleep_for(platform::millisecond);
  }
  read_file_header(file);
}

// The file that holds the pages, and its newest root. In a file of format 1 there is none.
const platform::File& stored_file(Handle& handle) {
  return handle.files().view() != nullptr ? handle.files().main() : handle.files().main_reader();
}

std::optional<RootRef> stored_root(Handle& handle) {
  const OldFormatView* view = handle.files().view();
  handle.log().catch_up_with_roots();
  return view != nullptr ? view->root() : newest_root(handle.log().region());
}

// Of the page's image. 0 if it has none, or the map cannot say.
uint64_t file_offset_of(Handle& handle, PageId page) {
  const Region& region = handle.log().region();
  const Grid grid = grid_of(region);
  const std::optional<RootRef> ref = stored_root(handle);
  if (!ref) return grid.offset_of_block(page);
  const platform::File& file = stored_file(handle);
  const std::optional<Root> root = read_root(file, grid, *ref);
  MapReader map(file, grid);
  Line line;
  const uint32_t index = grid.index_of(page);
  if (!root || !map.read(map.locate(root->map, grid.group_of(page)), line) || !line.image.has(index))
    return 0;
  return line.image.place.offset() + grid.offset_of_block(line.image.pages_before(index));
}

// Until a large transaction has been merged, the tables' own trees do not say what they hold.
void count_through_layers(CheckReport& report, PageReader& pages, std::span<const tree::TreeSummary> trees) {
  txn::Catalog catalog;
  catalog.refresh(pages);
  if (!catalog.has_layer_sets()) return;
  std::unordered_map<PageId, uint64_t> rows_under;
  for (const tree::TreeSummary& tree : trees) rows_under[tree.root] = tree.rows;
  const std::vector<std::string> names = catalog.names(pages);
  report.tables = names.size();
  report.rows = 0;
  for (const std::string& name : names) {
    const txn::Shape& shape = catalog.shape(pages, catalog.table_named(pages, name));
    if (!shape.exists())
      fail(Errc::corrupt, pages.path(), "the name \"", name, "\" leads to no table; salvage the database");
    if (shape.layer_count == 0) {
      report.rows += rows_under[shape.base];
      continue;
    }
    txn::MergeCursor rows(pages, shape, {}, nullptr);
    for (bool on_row = rows.seek(Bytes(), txn::Direction::forward); on_row; on_row = rows.step())
      ++report.rows;
  }
}

// Rows that are yet to be merged into a table go with it, so that is what an operator must drop.
void blame_tables_for_layers(PageReader& pages, std::span<tree::Damage> damages) {
  txn::Catalog catalog;
  catalog.refresh(pages);
  if (!catalog.has_layer_sets()) return;
  std::unordered_map<PageId, std::string> table_of;  // by the root of a layer's tree
  for (const std::string& name : catalog.names(pages)) {
    unrecorded("the damage is reported with no table then", [&] {
      for (const txn::Layer& layer : catalog.shape(pages, catalog.table_named(pages, name)).newest_first())
        table_of[layer.rows] = table_of[layer.erased] = name;
    });
  }
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages)) {
    if (hidden.root == 0 || !table_of.contains(hidden.root)) continue;
    for (tree::Damage& damage : damages) {
      if (damage.owner == tree::owner_of_hidden(hidden.id))
        damage.owner = tree::owner_of_table(table_of[hidden.root]);
    }
  }
}

// Reads get past such damage, so the walk of the trees does not meet it.
void check_mirrored_pages(CheckReport& report, Handle& handle, PageReader& pages) {
  PageBuilder builder(handle.log(), handle.files());
  std::vector<char> page(report.page_bytes);
  for (const PageId id : tree::catalogue_pages(pages)) {
    const uint64_t before = builder.mirror_reads();
    builder.read(id, LogPosition{report.position}, true, page);
    if (builder.mirror_reads() == before) continue;
    report.damage.push_back({id, file_offset_of(handle, id), "the catalogue",
                             "it is damaged or unreadable. Its mirror is sound, so nothing is lost; check "
                             "the disk, and compact the database to mend it"});
  }
}

// One thread keeps up with the default pace.
uint32_t team_size(const Region& region, const Pace& pace) {
  constexpr int size_max = 8;
  constexpr uint64_t bytes_per_member = 16 << 20;
  if (sometimes("check.has_a_team")) return 2;
  if (pace.bytes_per_second != 0 && pace.bytes_per_second <= Pace().bytes_per_second) return 0;
  const uint64_t bytes = uint64_t{region->checkpoint.room.end.load()} * region.page_bytes();
  return std::min<uint64_t>(std::min(platform::usable_cores(), size_max), bytes / bytes_per_member);
}

CheckReport check_database(Database& database, const Pace& pace) {
  Handle& handle = Database::State::engine_behind(database).handle();
  require_descriptors(handle.files());  // or the log would be noted as damaged, for every handle
  const std::unique_ptr<Lane> lane = handle.cold_lane();
  CheckReport report{.position = number_of(lane->pin(Start::durable)),
                     .page_bytes = handle.log().region().page_bytes()};
  Meter meter(handle.path(), pace, handle.options().interrupted);
  ReadingTeam team(handle, LogPosition{report.position}, team_size(handle.log().region(), pace), meter);
  note_damage(report, file_header_page, "the file's header",
              [&] { check_header(handle.files().main_reader()); });
  const Region& region = handle.log().region();
  note_damage(report, file_header_page, "the file's root and map", [&] {
    if (stored_root(handle))
      audit_blocks(stored_file(handle), grid_of(region), [&] { return stored_root(handle).value(); });
  });
  if (const std::optional<Error> error = handle.log().find_damage()) {
    report.damage.push_back({file_header_page, 0, "the log",
                             concat(error->what(), ". First try a checkpoint, which may save everything")});
  }
  report.log_repairs = region->counters.log_repairs.get();
  report.log_doubts = region->counters.log_doubts.get();
  report.note_failures = region->counters.note_failures.get();

  unrecorded("the walk of the trees reports worse damage",
             [&] { check_mirrored_pages(report, handle, *lane); });
  uint64_t pages_expected = 0;
  unrecorded("the check reports any damage", [&] {  // with leaks, to count them would take a check of its own
    if (!tree::may_have_leaks(tree::read_root_record(*lane)))
      pages_expected = tree::pages_in(tree::runs_in_use(*lane));
  });
  meter.begin("checking", pages_expected * report.page_bytes);
  LivePages live(*lane);
  MeteredPages pages(live, meter);
  tree::CheckReport found = tree::check(pages, team.is_empty() ? nullptr : &team);
  meter.report();

  if (!found.damage.empty())
    unrecorded("the damage is reported with no table then",
               [&] { blame_tables_for_layers(*lane, found.damage); });
  for (tree::Damage& damage : found.damage) {
    uint64_t offset = 0;
    unrecorded(
        "the damage is reported with no offset then", [&] { offset = file_offset_of(handle, damage.page); },
        Errc::io);
    report.damage.push_back({damage.page, offset, std::move(damage.owner), std::move(damage.cause)});
  }
  for (const tree::TreeSummary& tree : found.trees) {
    if (tree.table_id == 0) continue;
    ++report.tables;
    report.rows += tree.rows;
  }
  report.pages = found.page_count;
  report.free_pages = found.free_pages;
  if (found.damage.empty()) {
    note_damage(report, tree::root_page, "a large transaction",
                [&] { count_through_layers(report, pages, found.trees); });
  }
  if (report.damage.empty()) return report;
  require_descriptors(handle.files());
  handle.files()
      .check_is_current();  // or the work of a writer that this handle cannot see would pass for damage
  return report;
}

}  // namespace
}  // namespace ops

CheckReport check(Database& database, const Pace& pace) {
  return ops::ForkGuard::run(ops::check_database, database, pace);
}

}  // namespace wharf
