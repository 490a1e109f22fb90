// Damage to the main file costs only what it hit.

#include <set>

#include "base/scope_exit.h"
#include "handle/handle.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"
#include "store/bundle.h"
#include "store/map.h"
#include "support/random.h"
#include "tree/catalog.h"
#include "tree/cursor.h"
#include "tree/leaks.h"
#include "tree/space.h"
#include "txn/large/layer_set.h"

namespace wharf::test {
namespace {

using testing::IsEmpty;

class ContainedDamage : public testing::Test {
 protected:
  static constexpr uint64_t row_count = 4000;

  void open() {
    database_.reset();
    database_ = Database::open(path_, options_);
  }
  Database& db() { return database_.value(); }

  // Two tables, `hit` and `sound`, that are all in the main file.
  void create() {
    open();
    for (const char* name : {"hit", "sound"}) put_rows(db(), name, rows_);
    hit_ = db().table("hit");
    sound_ = db().table("sound");
    db().checkpoint();
  }

  void put(Table table, const std::string& key, const std::string& value) {
    db().update([&](Transaction& transaction) { transaction.put(table, key, value); });
  }

  template <class Look>
  auto look(Look at) {
    Handle handle(path_, options_);
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::ordered);
    return at(handle, *lane);
  }

  // From the root down.
  std::vector<PageId> pages_to(Table table, const std::string& key) {
    return look([&](Handle&, Lane& lane) {
      tree::Path path(lane, tree::find_table(lane, table.id).value().root);
      path.seek(key);
      std::vector<PageId> ids;
      for (uint32_t depth = 0; depth < path.depth(); ++depth) ids.push_back(path[depth].node.id());
      return ids;
    });
  }

  struct Stored {
    Copies root;
    Copies map_leaf;
    Line line;
    uint64_t image_offset;
  };
  Stored stored(PageId id) {
    return look([&](Handle& handle, Lane&) {
      const Grid grid = grid_of(handle.log().region());
      const platform::File& file = handle.files().main_reader();
      const RootRef ref = newest_root(handle.log().region());
      MapReader map(file, grid);
      const LinePlace place = map.locate(read_root(file, grid, ref).value().map, grid.group_of(id));
      Line line;
      EXPECT_TRUE(map.read(place, line));
      return Stored{
          ref.copies, place.leaf.copies, line,
          line.image.place.offset() + grid.offset_of_block(line.image.pages_before(grid.index_of(id)))};
    });
  }

  // A second call mends it.
  void flip(uint64_t offset) {
    database_.reset();
    overwrite(path_, offset, std::string(1, static_cast<char>(~read_file(path_).at(offset))));
    open();
  }

  // Compaction leaves the page in an image and nowhere else.
  template <class Find>
  PageId spoil(Find find) {
    compact(db(), {.pace = full_speed});
    const PageId id = find();
    flip(stored(id).image_offset + 40);
    return id;
  }
  PageId spoil_leaf(uint64_t row) {
    return spoil([&] { return pages_to(hit_, key_of(row)).back(); });
  }

  void spoil_everywhere(PageId id) {
    const Stored where = stored(id);
    for (const Part& bundle : where.line.bundles) {
      if (bundle.has(id % 64))
        overwrite(path_, bundle.place.offset() + VersionRange::offset(bundle, id % 64),
                  std::string(4, '\xFF'));
    }
    where.line.image.has(id % 64) ? flip(where.image_offset + 40) : open();
  }

  Rows rows_in(Table table, const Range& range = {}) {
    Snapshot snapshot = db().snapshot();
    return rows_of(snapshot, table, range);
  }

  // Of `hit`, each in another leaf.
  std::vector<std::string> keys_of_one_group(size_t count) {
    std::vector<std::string> keys;
    for (uint64_t row = 1000; keys.size() < count; row += 12) {
      if (!keys.empty() && pages_to(hit_, keys[0]).back() / 64 != pages_to(hit_, key_of(row)).back() / 64)
        keys.clear();
      keys.push_back(key_of(row));
    }
    return keys;
  }

  void change_and_checkpoint(const std::string& key, char filler) {
    put(hit_, key, rows_[key].replace(0, 24, 24, filler));
    db().checkpoint();
  }

  void expect_whole_again() {
    db().checkpoint();
    EXPECT_THAT(check(db()).damage, IsEmpty());
    backup(db(), dir_.file("backup"), {.pace = full_speed});
    compact(db(), {.pace = full_speed});
    EXPECT_TRUE(rows_in(sound_) == rows_);
  }

  uint32_t layer_sets() {
    return look([](Handle&, Lane& lane) { return txn::PublishedSets::read(lane).count; });
  }

  void drop_hit() {
    db().update([&](Transaction& transaction) { transaction.drop_table(hit_); });
  }

  TempDir dir_;
  const std::string path_ = dir_.file();
  Options options_{.geometry = {.page_bytes = 1024, .segment_bytes = 512 << 10}};
  Rows rows_ = numbered_rows(row_count, 100);
  std::optional<Database> database_;
  Table hit_;
  Table sound_;
};

// By the depth of the damaged node.
class DroppedDamage : public ContainedDamage, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, DroppedDamage, testing::Values(0, 1, 2));

TEST_P(DroppedDamage, IsGoneWithItsTable) {
  create();
  put(hit_, key_of(2000), std::string(20000, 'x'));
  spoil([&] { return pages_to(hit_, key_of(2000)).at(GetParam()); });
  drop_hit();
  expect_whole_again();
  for (const std::string& file : {path_, dir_.file("backup")})
    EXPECT_EQ(read_file(file).find(std::string(100, 'x')), std::string::npos) << file;
}

TEST_P(DroppedDamage, IsGoneWhenItsTableIsErasedWhole) {
  rows_ = numbered_rows(1500, 100);  // few enough for a small commit
  create();
  spoil([&] { return pages_to(hit_, key_of(100)).at(GetParam()); });
  Transaction stale = db().begin();
  const bool has_read = succeeds([&] { std::ignore = stale.get(hit_, key_of(1499)); });
  stale.put(sound_, "saw", "the row");
  EXPECT_THAT([&] { db().update([&](Transaction& other) { other.erase(hit_, Range{key_of(1)}); }); },
              FailsWith(Errc::corrupt));
  db().update([&](Transaction& transaction) {
    transaction.erase(hit_, Range{});
    transaction.put(hit_, "only", "row");
  });
  if (has_read) {
    EXPECT_THAT([&] { stale.commit(); }, FailsWith(Errc::conflict));
  }
  stale.rollback();
  EXPECT_EQ(layer_sets(), 0);
  expect_whole_again();
  EXPECT_EQ(rows_in(hit_), (Rows{{"only", "row"}}));
}

TEST_F(ContainedDamage, CheckNamesEveryDamagedTableAndSaysWhatItLeavesOut) {
  rows_ = numbered_rows(1100, 1, 0);
  for (auto& [key, value] : rows_) value = std::string(2000, 'x');
  create();
  compact(db(), {.pace = full_speed});
  database_.reset();
  std::string file = read_file(path_);
  const std::string marker(600, 'x');
  for (size_t at = file.find(marker); at != std::string::npos; at = file.find(marker, at + marker.size()))
    file[at] = '#';
  write_file(path_, file);
  open();
  const std::vector<Damage> damage = check(db()).damage;
  ASSERT_EQ(damage.size(), 1001);
  EXPECT_NE(damage[999].owner, damage[1000].owner);
  for (const size_t last : {999, 1000}) EXPECT_THAT(damage[last].cause, testing::HasSubstr("not listed"));
}

TEST_F(ContainedDamage, SalvageGivesWhatADropHasLeakedToNoOtherTable) {
  create();
  put_rows(db(), "hit", numbered_rows(row_count + 1000, 100, 7));
  spoil([&] { return pages_to(hit_, key_of(0)).front(); });
  flip(stored(pages_to(sound_, key_of(0)).front()).image_offset + 40);
  drop_hit();
  database_.reset();
  salvage(path_, dir_.file("rescued"));
  Contents rescued = contents_of(dir_.file("rescued"));
  EXPECT_TRUE(std::ranges::includes(rows_, rescued["sound"]));
}

TEST_F(ContainedDamage, ADamagedListOfEpochsStopsNoCommitOrBackup) {
  create();
  const Point early = db().snapshot().point();
  open();
  put(sound_, "second", "session");
  const BackupInfo full = backup(db(), dir_.file("full"), {.pace = full_speed});
  spoil([&] { return look([](Handle&, Lane& lane) { return tree::read_root_record(lane).epochs_root; }); });
  put(sound_, "third", "session");
  EXPECT_EQ(check(db(), full_speed).damage.at(0).owner, "the history's epochs");
  backup(db(), dir_.file("next"), {.since = full.next_since, .pace = full_speed});
  restore({dir_.file("full"), dir_.file("next")}, dir_.file("restored"));
  EXPECT_EQ(contents_of(dir_.file("restored")), contents_of(db().snapshot()));
  EXPECT_THAT([&] { return db().holds(early); }, FailsWith(Errc::outcome_unknown, "no longer known"));
  EXPECT_THAT(check(db(), full_speed).damage, IsEmpty());
}

class CachedDamagedNonces : public ContainedDamage {
 protected:
  void SetUp() override {
    ContainedDamage::SetUp();
    create();
    compact(db(), {.pace = full_speed});
    const PageId id = look([](Handle&, Lane& lane) { return tree::read_root_record(lane).nonces_root; });
    const uint64_t offset = stored(id).image_offset + 40;
    std::ignore = db().snapshot().point();  // which reads that page
    overwrite(path_, offset, std::string(1, static_cast<char>(~read_file(path_).at(offset))));
    ASSERT_EQ(check(db(), full_speed).damage.at(0).owner, "the history's nonces");
  }
};

TEST_F(CachedDamagedNonces, StopNoBackup) {
  backup(db(), dir_.file("full"), {.pace = full_speed});
  restore({dir_.file("full")}, dir_.file("restored"));
  EXPECT_EQ(contents_of(dir_.file("restored")), contents_of(db().snapshot()));
  EXPECT_THAT(check(db(), full_speed).damage, IsEmpty());
}

TEST_F(CachedDamagedNonces, StopNoCompaction) {
  const auto before = contents_of(db().snapshot());
  compact(db(), {.pace = full_speed});
  EXPECT_EQ(contents_of(db().snapshot()), before);
  EXPECT_THAT(check(db(), full_speed).damage, IsEmpty());
}

TEST_F(ContainedDamage, AnIncrementBuildsOnABackupThatLeftOutLeaks) {
  create();
  spoil([&] { return pages_to(hit_, key_of(0)).front(); });
  drop_hit();
  const BackupInfo full = backup(db(), dir_.file("full"), {.pace = full_speed});
  const BackupInfo next = backup(db(), dir_.file("next"), {.since = full.next_since, .pace = full_speed});
  EXPECT_EQ(next.pages, 0U);
  compact(db(), {.pace = full_speed});
  put_rows(db(), "later", numbered_rows(500, 100));  // in the pages that were leaked
  backup(db(), dir_.file("last"), {.since = next.next_since, .pace = full_speed});
  restore({dir_.file("full"), dir_.file("next"), dir_.file("last")}, dir_.file("restored"));
  EXPECT_EQ(contents_of(dir_.file("restored")), contents_of(db().snapshot()));
}

TEST_F(ContainedDamage, ABackupFailsIfABadReadHidesTheLeaksEvenIfThatPasses) {
  create();
  spoil([&] { return pages_to(hit_, key_of(0)).front(); });
  const uint64_t offset = stored(pages_to(sound_, key_of(2000)).back()).image_offset + 40;
  drop_hit();
  const std::string sound = read_file(path_).substr(offset, 1);
  overwrite(path_, offset, std::string(1, static_cast<char>(~sound[0])));
  const auto mend = [&](const Progress& progress) {
    if (progress.phase == "copying") overwrite(path_, offset, sound);
  };
  EXPECT_THAT(
      [&] { backup(db(), dir_.file("backup"), {.pace = {.bytes_per_second = 0, .on_progress = mend}}); },
      FailsWith(Errc::corrupt, "cannot be found"));
}

TEST_F(ContainedDamage, CompactionGoesRoundAgainForWhatIsLeakedMeanwhile) {
  create();
  put(hit_, key_of(2000), std::string(20000, 'x'));
  spoil([&] { return pages_to(hit_, key_of(2000)).front(); });
  bool dropped = false;
  const auto drop_once = [&](const Progress& progress) {
    if (progress.phase == "clearing erased rows" && !std::exchange(dropped, true)) drop_hit();
  };
  compact(db(), {.pace = {.bytes_per_second = 0, .on_progress = drop_once}});
  database_.reset();
  EXPECT_EQ(read_file(path_).find(std::string(100, 'x')), std::string::npos);
}

TEST_F(ContainedDamage, CompactionClearsAllElseBeforeItReportsABadSector) {
  create();
  const Table secrets = db().table("secrets");
  for (uint64_t row = 0; row < 300; ++row) put(secrets, key_of(row), std::string(100, 'S'));
  const uint64_t offset = stored(spoil_leaf(2000)).image_offset;
  db().update([&](Transaction& transaction) { transaction.erase(secrets, Range{key_of(1)}); });
  put(secrets, key_of(0), "");
  {
    const BadSector bad(path_, offset);
    EXPECT_THAT([&] { compact(db(), {.pace = full_speed}); },
                FailsWith(Errc::io, "All else has been compacted"));
  }
  database_.reset();
  EXPECT_EQ(read_file(path_).find(std::string(16, 'S')), std::string::npos);
}

TEST_F(ContainedDamage, ALargeTransactionThatWouldMeetItIsRefusedAndOthersAreNot) {
  create();
  spoil_leaf(3000);
  EXPECT_THAT([&] { put_rows(db(), "hit", numbered_rows(row_count, 90)); }, FailsWith(Errc::corrupt));
  const Rows before_it = numbered_rows(2900, 200);
  put_rows(db(), "hit", before_it);
  EXPECT_EQ(layer_sets(), 0);
  EXPECT_TRUE(rows_in(hit_, {"", key_of(2899)}) == Rows(before_it.begin(), std::prev(before_it.end())));
}

// The damage comes between a large transaction's commit and its merging.
class StuckLayer : public ContainedDamage {
 protected:
  StuckLayer() {
    create();
    compact(db(), {.pace = full_speed});
    leaf_ = pages_to(hit_, key_of(2000)).back();
    const uint64_t offset = stored(leaf_).image_offset + 40;
    stop_child_at("txn.published", [&] {
      Database database = Database::open(path_, options_);
      database.update([&](Transaction& transaction) {
        put_all(transaction, hit_, new_rows_);
        transaction.put(transaction.create_table("made with it"), "key", "value");
      });
    }).reset();
    flip(offset);
    EXPECT_EQ(layer_sets(), 1);
  }

  const Rows new_rows_ = numbered_rows(row_count, 100, 7);
  PageId leaf_ = 0;
};

TEST_F(StuckLayer, StopsNoOtherTableAndIsMergedOnceTheDiskComesRight) {
  for (uint64_t turn = 0; turn < 10; ++turn) {
    put_rows(db(), "sound", rows_ = numbered_rows(row_count, 100, turn));
    put_rows(db(), "new" + std::to_string(turn), {{"key", "value"}});
    EXPECT_THAT([&] { put_rows(db(), "hit", numbered_rows(2100, 50)); }, FailsWith(Errc::corrupt, "merged"));
  }
  db().update([&](Transaction& transaction) {
    transaction.drop_table(transaction.find_table("made with it").value());
  });
  db().checkpoint();
  EXPECT_EQ(layer_sets(), 1);
  EXPECT_EQ(db().snapshot().table_names().size(), 12);
  EXPECT_EQ(db().snapshot().get(hit_, key_of(2000)), new_rows_.at(key_of(2000)));
  EXPECT_THAT([&] { compact(db(), {.pace = full_speed}); }, FailsWith(Errc::corrupt));

  flip(stored(leaf_).image_offset + 40);
  expect_whole_again();
  EXPECT_EQ(layer_sets(), 0);
  EXPECT_TRUE(rows_in(hit_) == new_rows_);
}

TEST_F(StuckLayer, FailsABackupEvenIfTheDiskComesRightBeforeTheCopying) {
  const uint64_t offset = stored(leaf_).image_offset + 40;
  const std::string sound(1, static_cast<char>(~read_file(path_).at(offset)));
  const auto mend = [&](const Progress& progress) {
    if (progress.phase == "copying") overwrite(path_, offset, sound);
  };
  EXPECT_THAT(
      [&] { backup(db(), dir_.file("backup"), {.pace = {.bytes_per_second = 0, .on_progress = mend}}); },
      FailsWith(Errc::corrupt));
}

TEST_F(StuckLayer, GoesWithItsTable) {
  drop_hit();
  EXPECT_EQ(layer_sets(), 0);
  expect_whole_again();
}

TEST_F(StuckLayer, GoesWhenItsTableIsErasedWhole) {
  db().update([&](Transaction& transaction) {
    transaction.erase(hit_, Range{});
    transaction.put(hit_, "only", "row");
  });
  EXPECT_EQ(layer_sets(), 0);
  expect_whole_again();
  EXPECT_EQ(rows_in(hit_), (Rows{{"only", "row"}}));
}

TEST_F(ContainedDamage, InMoreTablesThanThereArePlacesStopsNoOtherTable) {
  constexpr uint32_t tables = tree::layer_sets_max + 2;
  rows_ = numbered_rows(2500, 100);
  create();
  for (uint32_t name = 0; name < tables; ++name) put_rows(db(), key_of(name), rows_);
  compact(db(), {.pace = full_speed});
  Contents expected = contents_of(db().snapshot());
  std::vector<PageId> leaves;
  for (uint32_t name = 0; name < tables; ++name) {
    const Table table = db().table(key_of(name));
    const Rows& rows = expected[key_of(name)] = numbered_rows(2400, 100, name + 1);
    leaves.push_back(pages_to(table, key_of(1200)).back());
    stop_child_at("txn.published", [&] {
      Database::open(path_, options_).update([&](Transaction& transaction) {
        transaction.erase(table, Range{key_of(2400)});
        put_all(transaction, table, rows);
      });
    }).reset();
    flip(stored(leaves.back()).image_offset + 40);
  }
  put_rows(db(), "sound", expected["sound"] = numbered_rows(row_count, 100, 99));
  db().checkpoint();
  EXPECT_EQ(layer_sets(), tree::layer_sets_max - 2);

  for (const PageId leaf : leaves) flip(stored(leaf).image_offset + 40);
  instrumented::always_choose("backup.commits_no_cleanup");
  backup(db(), dir_.file("backup"), {.pace = full_speed});
  instrumented::always_choose(nullptr);
  restore({dir_.file("backup")}, dir_.file("with layers"));
  EXPECT_TRUE(contents_of(dir_.file("with layers"), options_) == expected);
  db().checkpoint();
  EXPECT_EQ(layer_sets(), 0);
  EXPECT_TRUE(contents_of(db().snapshot()) == expected);
  expect_sound(db());
}

TEST_F(ContainedDamage, InALayerIsBlamedOnItsTable) {
  create();
  Rows rows = numbered_rows(row_count, 100, 7);
  const std::string marker(100, 'L');
  rows[key_of(2000)] = marker;
  stop_child_at("txn.published", [&] {
    Database::open(path_, options_).update([&](Transaction& transaction) {
      put_all(transaction, hit_, rows);
    });
  }).reset();
  database_.reset();
  const std::string file = read_file(path_);
  for (size_t at = file.find(marker); at != std::string::npos; at = file.find(marker, at + 1))
    overwrite(path_, at, "#");
  open();
  ASSERT_EQ(layer_sets(), 1);
  EXPECT_EQ(check(db()).damage.at(0).owner, "table \"hit\"");
  drop_hit();
  expect_whole_again();
}

TEST_F(ContainedDamage, LongKeysAreMergedWithTheSmallestSegments) {
  options_.geometry = {.page_bytes = 4096, .segment_bytes = 32 * 4096};
  open();
  Random random(1);
  Rows all;
  for (int turn = 0; turn < 5; ++turn) {
    Rows rows;
    while (rows.size() < 2000) {
      const uint64_t row = random.below(20000);
      rows[key_of(row / 5) + std::string(1984, 'x') + std::to_string(row % 5)] = "v";
    }
    put_rows(db(), "long", rows);
    all.merge(rows);
  }
  db().checkpoint();
  EXPECT_EQ(layer_sets(), 0);
  EXPECT_TRUE(rows_in(db().table("long")) == all);
}

TEST_F(ContainedDamage, ALargeTransactionsAddGoesByTheValueAtItsCommit) {
  create();
  Transaction large = db().begin();
  put_all(large, sound_, numbered_rows(row_count, 50));
  large.add(hit_, key_of(0), 5);
  std::thread([&] { db().update([&](Transaction& other) { other.erase(hit_, key_of(0)); }); }).join();
  large.commit();
  EXPECT_EQ(db().snapshot().get(hit_, key_of(0)), counter(5));
}

TEST_F(ContainedDamage, AValueWhoseListOfRunsIsDamagedCanBeReplaced) {
  create();
  for (uint64_t row = 0; row < 20; ++row) put(hit_, key_of(row), std::string(2000, 'x'));
  for (uint64_t row = 0; row < 20; row += 2) put(hit_, key_of(row), "");
  put(hit_, "scattered", std::string(15000, 'x'));
  db().checkpoint();
  const PageId list = look([&](Handle&, Lane& lane) {
    const tree::Found found = tree::find(lane, tree::find_table(lane, hit_.id).value().root, "scattered");
    EXPECT_TRUE(found.value.value().indexed);
    return found.value.value().page;
  });
  spoil_everywhere(list);
  EXPECT_THAT([&] { std::ignore = db().snapshot().get(hit_, "scattered"); }, FailsWith(Errc::corrupt));
  put(hit_, "scattered", "new");
  EXPECT_EQ(db().snapshot().get(hit_, "scattered"), "new");
}

class DamagedFreeList : public ContainedDamage {
 protected:
  DamagedFreeList() {
    create();
    const Table gaps = db().table("gaps");
    for (uint64_t row = 0; row < 600; ++row) put(gaps, key_of(row), std::string(1000, 'x'));
    for (uint64_t row = 0; row < 600; row += 2) put(gaps, key_of(row), "");
    db().checkpoint();
    std::vector<PageId> lists;
    look([&](Handle&, Lane& lane) {
      tree::walk_free_pages(
          lane, [](tree::Run) {}, [&](PageId id) { lists.push_back(id); });
    });
    spoil_everywhere(lists.at(1));
    EXPECT_THAT(check(db()).damage, testing::Not(IsEmpty()));
  }
};

TEST_F(DamagedFreeList, StopsNoCommit) {
  for (uint64_t row = 0; row < 600; ++row) put(hit_, key_of(row), std::string(1000, 'y'));
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

TEST_F(DamagedFreeList, IsMendedByACheckpointAndItsPagesComeBackByCompaction) {
  const uint64_t pages = check(db()).pages;
  expect_whole_again();
  EXPECT_LT(check(db()).pages, pages - 150);
}

TEST_F(ContainedDamage, ATeamOfThreadsChecksAsOneDoes) {
  create();
  for (uint64_t row = 0; row < 400; row += 2) put(hit_, key_of(row), patterned(5000, row));
  const auto summary = [&](const char* choice) {
    instrumented::always_choose(choice);
    uint64_t done = 0;
    const CheckReport report =
        check(db(), {.on_progress = [&](const Progress& progress) { done = progress.done_bytes; }});
    instrumented::always_choose(nullptr);
    std::multiset<std::string> facts{
        concat(report.rows, " rows, ", report.pages, " pages, ", done, " bytes")};
    for (const auto& damage : report.damage) facts.insert(concat(damage.page, damage.owner, damage.cause));
    return facts;
  };
  static std::atomic<int> jobs;
  instrumented::on_step([](std::string_view step) { jobs += step == "check.starts_job" ? 1 : 0; });
  EXPECT_EQ(summary("check.has_a_team"), summary(nullptr));
  instrumented::on_step({});
  EXPECT_GT(jobs, 10);

  spoil_leaf(2000);
  flip(read_file(path_).find(patterned(5000, 300).substr(2500, 30)));
  EXPECT_EQ(summary(nullptr).size(), 3);
  EXPECT_EQ(summary("check.has_a_team"), summary(nullptr));
}

TEST_F(ContainedDamage, LeavesBesideADamagedOneSplitAndShrink) {
  create();
  const PageId leaf = spoil_leaf(2000);
  uint64_t refused = 0;
  for (uint64_t row = 1950; row < 2050; ++row) {
    if (!works([&] { put(hit_, key_of(row), std::string(300, 'x')); })) ++refused;
  }
  const uint64_t lost = std::ranges::count_if(rows_, [&](const auto& row) {
    return !works([&] { std::ignore = db().snapshot().get(hit_, row.first); });
  });
  EXPECT_GT(lost, 0) << leaf;
  EXPECT_EQ(refused, lost);
}

// Whether the page is unreadable, or has a wrong byte.
class BadPage : public ContainedDamage, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, BadPage, testing::Bool());

TEST_P(BadPage, KeepsNoErasedRowOfThePagesBesideItAndCanComeRight) {
  create();
  compact(db(), {.pace = full_speed});
  const std::vector<std::string> keys = keys_of_one_group(13);
  const uint64_t offset = stored(pages_to(hit_, keys[6]).back()).image_offset + 40;
  std::optional<BadSector> bad;
  GetParam() ? void(bad.emplace(path_, offset)) : flip(offset);
  open();
  std::vector<std::string> erased;
  for (const std::string& key : {keys[0], keys[12]}) {
    db().update([&](Transaction& transaction) { transaction.erase(hit_, key); });
    erased.push_back(rows_.extract(key).mapped());
    EXPECT_THROW(compact(db(), {.pace = full_speed}), Error);
  }
  change_and_checkpoint(keys[1], 'n');
  bad.reset();
  GetParam() ? open() : flip(offset);
  const std::string file = read_file(path_);
  for (const std::string& value : erased) EXPECT_EQ(file.find(value), file.rfind(value));  // in `sound`
  EXPECT_TRUE(rows_in(hit_) == rows_);
  compact(db(), {.pace = full_speed});
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

// After 0 to 2 earlier checkpoints, which take the first levels.
class DamagedBundles : public ContainedDamage, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, DamagedBundles, testing::Values(0, 1, 2));

TEST_P(DamagedBundles, ThreeInOneGroupStopNoCheckpointAndCanComeRight) {
  create();
  compact(db(), {.pace = full_speed});
  const std::vector<std::string> keys = keys_of_one_group(7);
  for (int earlier = 0; earlier < GetParam(); ++earlier) change_and_checkpoint(keys[earlier], 'e');
  std::vector<uint64_t> offsets;
  for (const char filler : {'A', 'B', 'C'}) {
    change_and_checkpoint(keys[3 + offsets.size()], filler);
    const std::string file = read_file(path_);
    offsets.push_back(file.find(std::string(16, filler)));
    flip(offsets.back());
  }
  for (char filler = 'm'; filler < 'w'; ++filler) change_and_checkpoint(keys[6], filler);
  if (GetParam() == 2) {  // the third found no level, and its delta buffer has it twice
    EXPECT_EQ(db().snapshot().get(hit_, keys[5]), rows_[keys[5]]);
    offsets.pop_back();
  }
  for (size_t index = 3; index < 3 + offsets.size(); ++index)
    EXPECT_THAT([&] { std::ignore = db().snapshot().get(hit_, keys[index]); }, FailsWith(Errc::corrupt));

  for (const uint64_t offset : offsets) flip(offset);
  EXPECT_TRUE(rows_in(hit_) == rows_);
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

TEST_F(ContainedDamage, AnUnreadablePartOfTheMapStopsNoCheckpointAndCanComeRight) {
  options_.geometry = {.page_bytes = 4096, .segment_bytes = 512 << 10};  // 16 pages a group, 32 groups a zone
  rows_ = numbered_rows(1200, 1000);
  create();
  compact(db(), {.pace = full_speed});
  const auto change = [&](Table table, char filler) {
    db().update([&](Transaction& transaction) {
      for (uint64_t row = 0; row < 1200; row += 50)
        transaction.put(table, key_of(row), rows_[key_of(row)].replace(0, 8, 8, filler));
    });
  };
  change(hit_, 'a');  // so that both sides of the leaf's edge have bundles, in one block
  change(sound_, 'a');
  db().checkpoint();
  const Rows hit_rows = rows_;
  const Copies leaf = stored(pages_to(sound_, key_of(1100)).back()).map_leaf;
  std::vector<std::string> elsewhere;
  for (uint64_t row = 0; row < 1200; row += 50) {
    if (stored(pages_to(hit_, key_of(row)).back()).map_leaf != leaf) elsewhere.push_back(key_of(row));
  }
  ASSERT_GT(elsewhere.size(), 10);
  {
    const BadSector first(path_, uint64_t{leaf.first} * 4096);
    const BadSector second(path_, uint64_t{leaf.second} * 4096);
    for (char filler = 'b'; filler < 'r'; ++filler) {
      for (const std::string& key : elsewhere) put(hit_, key, rows_[key].replace(0, 400, 400, filler));
      db().checkpoint();
    }
    EXPECT_GT(db().stats().damaged_reads, 0);
  }
  open();
  EXPECT_THAT(check(db()).damage, IsEmpty());
  EXPECT_TRUE(rows_in(hit_) == rows_);
  EXPECT_TRUE(rows_in(sound_) == hit_rows);
}

// Those two are bad at first, so that each of four checkpoints takes another level.
TEST_F(ContainedDamage, SoundBundlesBetweenTwoDamagedOnesAreJoined) {
  create();
  compact(db(), {.pace = full_speed});
  const std::vector<std::string> keys = keys_of_one_group(5);
  std::vector<uint64_t> offsets;
  for (const char filler : {'A', 'B', 'C', 'D'}) {
    change_and_checkpoint(keys[offsets.size()], filler);
    offsets.push_back(read_file(path_).find(std::string(16, filler)));
    flip(offsets.back());
  }
  for (const int level : {1, 2}) flip(offsets[level]);
  for (char filler = 'm'; filler < 'q'; ++filler) change_and_checkpoint(keys[4], filler);
  for (const int level : {0, 3}) flip(offsets[level]);
  EXPECT_TRUE(rows_in(hit_) == rows_);
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

// Each of four checkpoints changes another page of one group, and its bundle then goes bad.
class FourDamagedBundles : public ContainedDamage {
 protected:
  FourDamagedBundles() {
    create();
    compact(db(), {.pace = full_speed});
    keys_ = keys_of_one_group(5);
    for (const char filler : {'A', 'B', 'C', 'D'}) {
      change_and_checkpoint(keys_[offsets_.size()], filler);
      offsets_.push_back(read_file(path_).find(std::string(16, filler)));
      flip(offsets_.back());
    }
  }

  void change_beside_snapshots(const std::string& key) {
    std::vector<std::pair<Snapshot, std::string>> seen;
    for (char filler = 'm'; filler < 'q'; ++filler) {
      seen.emplace_back(db().snapshot(), rows_[key]);
      change_and_checkpoint(key, filler);
    }
    for (auto& [snapshot, value] : seen) EXPECT_EQ(snapshot.get(hit_, key), value);
  }

  void mend_and_expect_all_rows() {
    for (const uint64_t offset : offsets_) flip(offset);
    EXPECT_TRUE(rows_in(hit_) == rows_);
    compact(db(), {.pace = full_speed});
    EXPECT_TRUE(rows_in(hit_) == rows_);
    EXPECT_THAT(check(db()).damage, IsEmpty());
  }

  std::vector<std::string> keys_;
  std::vector<uint64_t> offsets_;
};

TEST_F(FourDamagedBundles, StopNoCheckpointOfAnotherPage) {
  change_beside_snapshots(keys_[4]);
  for (const int level : {0, 1, 2, 3})
    EXPECT_THAT([&] { std::ignore = db().snapshot().get(hit_, keys_[level]); }, FailsWith(Errc::corrupt));
  mend_and_expect_all_rows();
}

TEST_F(FourDamagedBundles, OneThatComesRightBetweenTheOthersTakesItsPagesChanges) {
  flip(offsets_[1]);
  offsets_.erase(offsets_.begin() + 1);
  change_beside_snapshots(keys_[1]);
  change_beside_snapshots(keys_[4]);
  mend_and_expect_all_rows();
}

TEST_F(FourDamagedBundles, AChangeNeverGoesBelowOneThatHasItsPage) {
  flip(offsets_[3]);
  put(hit_, keys_[3], rows_[keys_[3]].replace(0, 24, 24, 'n'));
  overwrite(path_, offsets_[3], std::string(1, static_cast<char>(~'D')));
  db().checkpoint();
  open();
  EXPECT_THAT([&] { std::ignore = db().snapshot().get(hit_, keys_[3]); }, FailsWith(Errc::corrupt));
  mend_and_expect_all_rows();
}

TEST_F(FourDamagedBundles, KeepNoOpenerOutThatWouldEmptyTheLog) {
  flip(offsets_[3]);
  put(hit_, keys_[3], rows_[keys_[3]].replace(0, 24, 24, 'n'));
  overwrite(path_, offsets_[3], std::string(1, static_cast<char>(~'D')));
  database_.reset();
  instrumented::always_choose("open.without_reserve");
  const ScopeExit afterwards([]() noexcept { instrumented::always_choose(nullptr); });
  open();
  EXPECT_EQ(db().snapshot().get(hit_, keys_[4]), rows_[keys_[4]]);
  mend_and_expect_all_rows();
}

// Both copies of a leaf of the map that has only the pages of `hit`, which is the last table in the file.
class UnreadableMap : public ContainedDamage {
 protected:
  UnreadableMap() {
    options_.geometry = {.page_bytes = 4096, .segment_bytes = 512 << 10};  // 304 pages a leaf
    rows_ = numbered_rows(400, 900);
    open();
    put_rows(db(), "sound", rows_);
    sound_ = db().table("sound");
    hit_ = db().table("hit");
    instrumented::always_choose("commit.no_nonce");  // their pages would lie among the table's
    for (const auto& [key, value] : hit_rows_) put(hit_, key, value);
    compact(db(), {.pace = full_speed});
    instrumented::always_choose(nullptr);
  }

  Copies leaf_of(uint64_t row) { return stored(pages_to(hit_, key_of(row)).back()).map_leaf; }

  void while_unreadable(Copies leaf, const std::function<void()>& body) {
    database_.reset();
    {
      const BadSector first(path_, uint64_t{leaf.first} * 4096);
      const BadSector second(path_, uint64_t{leaf.second} * 4096);
      open();
      body();
      db().checkpoint();
      database_.reset();
    }
    open();
  }

  void grow_sound(uint64_t count) {
    for (uint64_t row = rows_.size(), end = row + count; row < end; ++row)
      put(sound_, key_of(row), rows_[key_of(row)] = patterned(20'000, row));
  }

  Rows hit_rows_ = numbered_rows(3000, 900);
};

TEST_F(UnreadableMap, ItsFreePagesAreNotUsedAndComeBackByCompaction) {
  const PageId freed = pages_to(hit_, key_of(1500)).back();
  drop_hit();
  db().checkpoint();
  while_unreadable(stored(freed).map_leaf, [&] { grow_sound(200); });
  expect_whole_again();
  EXPECT_FALSE(look([](Handle&, Lane& lane) { return tree::may_have_leaks(tree::read_root_record(lane)); }));
}

TEST_F(UnreadableMap, AChangeFromJustBeforeStopsNoCheckpointAndIsNotLost) {
  const Copies leaf = leaf_of(1500);
  put(hit_, key_of(1500), hit_rows_[key_of(1500)] = patterned(900, 1));
  {
    const BadSector first(path_, uint64_t{leaf.first} * 4096);
    const BadSector second(path_, uint64_t{leaf.second} * 4096);
    for (int turn = 0; turn < 8; ++turn) {
      grow_sound(2);
      db().checkpoint();
    }
    open();
    EXPECT_THAT([&] { std::ignore = db().snapshot().get(hit_, key_of(1500)); }, FailsWith(Errc::io));
  }
  open();
  EXPECT_TRUE(rows_in(hit_) == hit_rows_);
  EXPECT_TRUE(rows_in(sound_) == rows_);
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

TEST_F(UnreadableMap, TheFileGrowsPastIt) {
  while_unreadable(leaf_of(2999), [&] { grow_sound(100); });
  EXPECT_TRUE(rows_in(hit_) == hit_rows_);
  expect_whole_again();
}

TEST_F(UnreadableMap, ABulkLoadGrowsPastIt) {
  while_unreadable(leaf_of(2999), [&] {
    BulkLoader loader = db().bulk_load(db().table("loaded"));
    for (const auto& [key, value] : hit_rows_) loader.append(key, value);
    loader.commit();
  });
  EXPECT_TRUE(rows_in(db().table("loaded")) == hit_rows_);
  expect_whole_again();
}

TEST_F(UnreadableMap, ATableThatIsDroppedUnderItStopsNoCheckpointOrBackup) {
  put(hit_, key_of(0), patterned(20'000, 0));  // so that the drop reads the leaves
  while_unreadable(leaf_of(1500), [&] {
    drop_hit();
    db().checkpoint();
    grow_sound(200);
    backup(db(), dir_.file("backup"), {.pace = full_speed});
    EXPECT_THAT([&] { compact(db(), {.pace = full_speed}); }, FailsWith(Errc::io));
    grow_sound(20);
  });
  restore({dir_.file("backup")}, dir_.file("restored"));
  EXPECT_EQ(contents_of(dir_.file("restored"))["sound"].size(), 600);
  expect_whole_again();
}

TEST_F(UnreadableMap, CompactionDoesNotClaimToHaveClearedWhatALostLeafLedTo) {
  const Copies leaf = leaf_of(1500);
  for (const uint32_t block : {leaf.first, leaf.second}) flip(uint64_t{block} * 4096 + 32);
  drop_hit();
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_THAT([&] { compact(db(), {.pace = full_speed}); }, FailsWith(Errc::corrupt, "erased rows may"));
  EXPECT_TRUE(rows_in(sound_) == rows_);
}

// A bad sector is mended by a write of all of it, so the blocks that are free may be bad too.
TEST_F(UnreadableMap, NoTwoEqualBlocksThatSpareATableStopItsCommits) {
  database_.reset();
  const std::string file = read_file(path_);
  std::map<std::string, std::vector<uint32_t>> places;
  for (uint32_t block = 1; block < file.size() / 4096; ++block)
    places[file.substr(size_t{block} * 4096, 4096)].push_back(block);
  options_.log_bytes_max = 8 << 20;
  int tried = 0;
  for (const auto& [bytes, blocks] : places) {
    if (blocks.size() != 2) continue;
    write_file(path_, file);
    const BadSector first(path_, uint64_t{blocks[0]} * 4096);
    const BadSector second(path_, uint64_t{blocks[1]} * 4096);
    if (!succeeds([&] {
          Snapshot snapshot = Database::open(path_, {.read_only = true}).snapshot();
          rows_of(snapshot, sound_, {});
        }))
      continue;
    ++tried;
    open();
    for (int turn = 0; turn < 100; ++turn) {
      db().update([&](Transaction& transaction) {
        for (uint64_t row = 0; row < 100; ++row) transaction.put(sound_, key_of(row), patterned(900, turn));
      });
    }
    db().checkpoint();
    database_.reset();
  }
  EXPECT_GE(tried, 2);
}

TEST_F(UnreadableMap, NoMetadataBlockGoesToTwoFreeBlocksThatNeverReadBack) {
  const auto change = [&](int turn) {
    put(sound_, key_of(0), rows_[key_of(0)] = patterned(900, turn));
    db().checkpoint();
  };
  change(0);
  database_.reset();
  const std::string file = read_file(path_);
  open();
  change(1);
  const Copies taken = stored(tree::root_page).root;
  database_.reset();

  write_file(path_, file);
  const BadSector first(path_, uint64_t{taken.first} * 4096, true);
  const BadSector second(path_, uint64_t{taken.second} * 4096, true);
  open();
  change(1);
  EXPECT_EQ(db().stats().damaged_reads, 1);
  database_.reset();
  open();
  Snapshot snapshot = db().snapshot();
  EXPECT_EQ(rows_of(snapshot, sound_, {}), rows_);
}

TEST_F(ContainedDamage, CheckpointsGoAroundASectorThatRefusesSmallWrites) {
  create();
  for (int turn = 0; turn < 8; ++turn) {
    const auto root =
        stored(tree::root_page).root;  // no commit is confirmed while the header's sector is bad
    const BadSector bad(path_,
                        uint64_t{root.first < BadSector::bytes / 1024 ? root.second : root.first} * 1024);
    for (int change = 0; change < 6; ++change) {
      put(sound_, key_of(0), patterned(100, turn * 10 + change));
      db().checkpoint();
    }
  }
  EXPECT_THAT(check(db()).damage, IsEmpty());
}

}  // namespace
}  // namespace wharf::test
