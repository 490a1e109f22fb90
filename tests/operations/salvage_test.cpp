#include "attach/membership.h"
#include "files/file_header.h"
#include "handle/handle.h"
#include "log/scanner.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"
#include "ops/salvage/loose_blocks.h"
#include "ops/salvage/raw_pages.h"
#include "ops/salvage/tolerant_walk.h"
#include "platform/instrumented/hooks.h"
#include "replica/tap.h"
#include "store/root.h"
#include "support/handle_of.h"
#include "tree/catalog.h"
#include "tree/cursor.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;

constexpr uint64_t page_bytes = Geometry::tiny().page_bytes;
constexpr uint32_t segment_bytes = Geometry::tiny().segment_bytes;
const Grid grid(page_bytes, segment_bytes);

// Whether a page was found to be of another time. Such a range is narrower than a doubt of every table.
bool is_stale(const Loss& loss) {
  return loss.cause.starts_with("the newest changes");
}

bool is_unvouched(const Loss& loss) {
  return loss.cause.starts_with("nothing vouches");
}

auto lists_all_of(const std::string& table, bool (*as)(const Loss&)) {
  return testing::Contains(testing::Truly([=](const Loss& loss) {
    return loss.table == table && loss.keys.begin.empty() && !loss.keys.end && as(loss);
  }));
}

class Damaged : public testing::Test {
 protected:
  // Two deep tables with the same keys, and the free pages of a third that was dropped.
  void SetUp() override {
    expected_ = {
        {"first", numbered_rows(3000, 100)}, {"second", numbered_rows(3000, 100, 9000)}, {"empty", {}}};
    expected_["first"][key_of(7)] = patterned(9000, 1);
    fill();
    flatten();
  }

  void fill() {
    Database database = Database::open(path_, tiny_options());
    put_rows(database, "dropped", numbered_rows(500, 100, 20'000));
    for (const auto& [name, rows] : expected_) put_rows(database, name, rows);
    database.update(
        [](Transaction& transaction) { transaction.drop_table(transaction.create_table("dropped")); });
  }

  // The pages from the table's root down to the key's leaf, and then its value's if it has any.
  std::vector<PageId> pages_to(const std::string& table, const std::string& key) {
    Handle handle(path_, tiny_options());
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::durable);
    const std::vector<tree::TableRecord> tables = tree::list_tables(*lane);
    tree::Path path(*lane, std::ranges::find(tables, table, &tree::TableRecord::name)->root);
    path.seek(key);
    std::vector<PageId> pages(path.depth());
    for (uint32_t depth = 0; depth < path.depth(); ++depth) pages[depth] = path[depth].page.id();
    if (const tree::Value value = path.leaf().node.value(path.leaf().index); value.is_large())
      pages.push_back(value.page);
    return pages;
  }

  // These go by the root that the header names.
  RootRef marked_root() const { return read_file_header(open_file(path_)).value().winner().root; }

  LinePlace line_place(PageId page) const {
    const platform::File file = open_file(path_);
    return MapReader(file, grid)
        .locate(read_root(file, grid, marked_root()).value().map, grid.group_of(page));
  }

  uint32_t block_of(PageId page) const {
    const platform::File file = open_file(path_);
    Line line;
    EXPECT_TRUE(MapReader(file, grid).read(line_place(page), line) && line.image.has(grid.index_of(page)));
    return line.image.place.blocks(grid).first + line.image.pages_before(grid.index_of(page));
  }

  void spoil_block(uint64_t block) { overwrite(path_, block * page_bytes, std::string(page_bytes, 'X')); }
  void spoil(PageId page) { spoil_block(block_of(page)); }
  void spoil(Copies copies) {
    for (const uint32_t block : {copies.first, copies.second}) spoil_block(block);
  }

  void spoil_newest_root() {
    const std::vector<RootRef> roots = ops::LooseBlocks(open_file(path_), page_bytes, {}).roots();
    for (const RootRef& root : roots) {
      if (root.serial == roots.front().serial) spoil(root.copies);
    }
  }

  // Leaves every page whole in an image, and no other copy of any.
  void flatten() {
    {
      Database database = Database::open(path_, tiny_options());
      backup(database, dir_.file("backup"), {.pace = full_speed});
    }
    restore({dir_.file("backup")}, path_, {.replace = true});
  }

  // Whatever is copied into a table is right, and whatever is missing is owned up to.
  SalvageReport salvage_honestly() {
    const std::string before = read_file(path_);
    SalvageReport report = salvage(path_, target_);
    EXPECT_TRUE(read_file(path_) == before);
    expect_sound(Database::open(target_));
    rescued_ = contents_of(target_);
    for (const auto& [name, rows] : expected_) {
      Rows copied = rescued_.contains(name) ? rescued_.at(name) : Rows();
      for (const auto& [key, value] : rows) {
        const auto found = copied.extract(key);
        EXPECT_TRUE(found ? found.mapped() == value : is_listed(report, name, key)) << name << ' ' << key;
      }
      EXPECT_TRUE(copied.empty()) << name;
    }
    return report;
  }

  static bool is_listed(const SalvageReport& report, const std::string& table, const std::string& key) {
    return std::ranges::any_of(report.losses, [&](const Loss& loss) {
      return loss.table.value_or(table) == table && key >= loss.keys.begin &&
             (!loss.keys.end || key < *loss.keys.end);
    });
  }

  // Commits that are only in the log.
  void commit_and_crash(uint64_t count) {
    expected_["late"] = numbered_rows(count, 50);
    crash_after(path_, {}, [&](Database& database) {
      for (const auto& row : expected_["late"]) put_rows(database, "late", {row});
    });
  }

  LogSurvey survey_log() const {
    const FileHeader header = read_file_header(open_file(path_)).value();
    return {open_file(path_ + "-commits"), segment_bytes, header.identity.database_id, header.floor()};
  }

  static platform::File open_file(const std::string& path) {
    return platform::File::open(path, platform::Access::read).value();
  }

  // A large transaction that is published, and of which nothing has been merged into the table.
  void leave_unmerged(const std::function<void(Transaction&, Table)>& change) {
    Database database = Database::open(path_, tiny_options());
    const Table first = database.table("first");
    stop_child_at("txn.published", [&] {
      database.update([&](Transaction& transaction) { change(transaction, first); });
    })->kill();
    wait_for_commit(database, database.stats().ordered, {});
    expected_ = contents_of(database.snapshot());
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string target_ = dir_.file("rescued.db");
  Contents expected_;
  Contents rescued_;
};

using Check = Damaged;
using Salvage = Damaged;

// By how many pieces of a checkpoint were made before the kill.
class SalvageOfHalfACheckpoint : public Damaged, public testing::WithParamInterface<int> {
 protected:
  static constexpr uint64_t large_rows = 60;

  // Large values trade pages, and leaves split.
  static void change(Database& database, uint64_t round) {
    const Table table = database.table("first");
    database.update([&](Transaction& transaction) {
      for (uint64_t row = round % 3; row < large_rows; row += 3) transaction.erase(table, key_of(row * 50));
    });
    for (uint64_t row = large_rows - 3 + round % 3; row < large_rows; row -= 3) {
      put_rows(database, "first",
               {{key_of(row * 50), large_value(row, round)},
                {key_of(row * 50 + 25) + "+", patterned(200, round)}});
    }
  }
  static std::string large_value(uint64_t row, uint64_t round) { return patterned(3000, row * 10 + round); }

  void SetUp() override {}

  void kill_in_a_checkpoint(bool replaces_a_table = false) {
    expected_ = {{"first", numbered_rows(3000, 100)}};
    for (uint64_t row = 0; row < large_rows; ++row)
      expected_["first"][key_of(row * 50)] = large_value(row, 9);
    Options options{.geometry = {.page_bytes = page_bytes, .segment_bytes = 1 << 20}};
    if (replaces_a_table) put_rows(Database::open(path_, options), "gives the catalogue low pages", {});
    put_rows(Database::open(path_, options), "first", expected_["first"]);
    if (replaces_a_table) {
      Database database = Database::open(path_, options);
      put_rows(database, "uses up the free pages", {{"key", patterned(100'000, 1)}});
      put_rows(database, "staff", {{"salary", "secret"}});
    }
    Child writer([&] {
      Database database = Database::open(path_, options);
      put_rows(database, "first", {{"last", "kept"}});
      put_rows(database, "first", {{"lost", "the damage is here"}});
      for (uint64_t round = 0; round < 3; ++round) change(database, round);
      if (replaces_a_table) {
        database.update([](Transaction& transaction) {
          transaction.drop_table(transaction.find_table("staff").value());
        });
        for (const char* name : {"public", "public too"}) put_rows(database, name, {{"notice", "welcome"}});
      }
      static std::atomic<int> checkpoint_steps;
      // The catalogue's group comes first. If it is rewritten, it keeps no older version.
      instrumented::always_choose(replaces_a_table ? "sweep.early_rewrite" : "sweep.small_step");
      instrumented::on_step([](std::string_view step) {
        if (step == "sweep.rewrites") instrumented::always_choose("sweep.small_step");
        if (step == "checkpoint_step.ordered" && ++checkpoint_steps == GetParam()) raise(SIGKILL);
      });
      database.checkpoint();
    });
    ASSERT_TRUE(writer.is_killed());
  }

  void expect_no_row_made_up_or_dropped_in_silence() {
    const SalvageReport report = salvage(path_, target_);
    const auto is_in_a_range = [&](const std::string& key) {
      return std::ranges::any_of(report.losses, [&](const Loss& loss) {
        return loss.table && !is_unvouched(loss) && key >= loss.keys.begin &&
               (!loss.keys.end || key < *loss.keys.end);
      });
    };
    Rows rescued = contents_of(target_).at("first");
    for (const auto& [key, value] : expected_["first"])
      EXPECT_TRUE((rescued.contains(key) && rescued[key] == value) || is_in_a_range(key)) << key;
    for (uint64_t row = 0; row < large_rows; ++row) {
      const auto found = rescued.find(key_of(row * 50));
      EXPECT_TRUE(found == rescued.end() || found->second == large_value(row, 9) ||
                  found->second == large_value(row, row % 3))
          << row;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, SalvageOfHalfACheckpoint, testing::Values(1, 3, 5, 7));

TEST_P(SalvageOfHalfACheckpoint, WithNoLog) {
  kill_in_a_checkpoint();
  fs::remove(path_ + "-commits");
  expect_no_row_made_up_or_dropped_in_silence();
}

TEST_P(SalvageOfHalfACheckpoint, PassesOffNoDroppedTablesRowsAsAnothers) {
  kill_in_a_checkpoint(true);
  fs::remove(path_ + "-commits");
  const SalvageReport report = salvage(path_, target_);
  for (const auto& [name, rows] : contents_of(target_)) {
    if (!name.starts_with("public") || !rows.contains("salary")) continue;
    EXPECT_THAT(report.losses, lists_all_of(name, is_stale));
  }
}

TEST_P(SalvageOfHalfACheckpoint, WithADamagedLog) {
  kill_in_a_checkpoint();
  spoil_every(path_ + "-commits", "damage is here");
  expected_["first"]["last"] = "kept";
  expect_no_row_made_up_or_dropped_in_silence();
}

TEST_F(Check, SaysWhichPageOfWhichTableIsDamagedEvenIfItIsCached) {
  const PageId leaf = pages_to("second", key_of(1500)).back();
  Database database = Database::open(path_);
  const CheckReport sound = check(database);
  EXPECT_TRUE(sound.damage.empty());
  EXPECT_EQ(sound.rows, 6000U);
  EXPECT_TRUE(contents_of(database.snapshot()) == expected_);

  spoil(leaf);
  const CheckReport report = check(database);
  ASSERT_FALSE(report.damage.empty());
  EXPECT_EQ(report.damage[0].file_offset, block_of(leaf) * page_bytes);
  EXPECT_THAT(report.damage[0].owner, HasSubstr("second"));
  EXPECT_THAT([&] { backup(database, target_); }, FailsWith(Errc::corrupt));
}

TEST_F(Check, AndSalvageGoOnPastABadSectorOfADatabaseThatIsOpen) {
  const uint64_t offset = block_of(pages_to("second", key_of(1500)).back()) * page_bytes;
  spoil_block(offset / page_bytes);  // for reads through a mapping
  Database database = Database::open(path_);
  const BadSector bad(path_, offset);
  EXPECT_THAT(check(database).damage, testing::Contains(testing::Field(&Damage::file_offset, offset)));
  const SalvageReport report = salvage(path_, target_);
  EXPECT_FALSE(report.losses.empty());
  EXPECT_GT(report.rows, 5900U);
}

TEST_F(Check, CountsTheRowsOfALargeTransactionThatWasNotYetMerged) {
  leave_unmerged([](Transaction& transaction, Table first) {
    transaction.erase(first, Range{key_of(1000), key_of(2000)});
    put_all(transaction, first, numbered_rows(500, 200, 77));
    put_all(transaction, transaction.create_table("third"), numbered_rows(300, 100));
  });
  Database database = Database::open(path_, {.read_only = true});
  EXPECT_EQ(check(database).rows, 5300U);
}

TEST_F(Check, AndSalvageWorkBesideLiveWriters) {
  Database database = Database::open(path_, tiny_options());
  const BusyWriter writer(path_, tiny_options(), 1);
  await_commits(database, 200);
  expect_sound(database);
  EXPECT_TRUE(salvage(path_, target_).losses.empty());
  BusyWriter::expect_balanced(contents_of(target_));
}

TEST_F(Salvage, CopiesAllOfACrashedDatabaseAndLeavesOneFile) {
  commit_and_crash(50);
  EXPECT_TRUE(salvage(path_, target_).losses.empty());
  EXPECT_FALSE(fs::exists(target_ + ".wharf-partial") || fs::exists(target_ + ".wharf-partial-commits"));
  EXPECT_TRUE(contents_of(target_) == expected_);
  EXPECT_THAT([&] { salvage(path_, target_); }, FailsWith(Errc::invalid_argument, "exists already"));
}

TEST_F(Salvage, OfAClosedDatabaseKeepsNoWriterOutAndStartsAgainAfterOne) {
  bool written = false;
  const SalvageReport report = salvage(path_, target_, [&](const Progress& /*progress*/) {
    if (std::exchange(written, true)) return;
    put_rows(Database::open(path_, tiny_options()), "late", {{"k", "v"}});
  });
  EXPECT_TRUE(report.losses.empty());
  expected_["late"] = {{"k", "v"}};
  EXPECT_TRUE(contents_of(target_) == expected_);
}

TEST_F(Salvage, JoinsNoSessionAfterAVisitorHasLeft) {
  bool has_visited = false, has_joined = false;
  const SalvageReport report = salvage(path_, target_, [&](const Progress& /*progress*/) {
    has_joined = has_joined || Membership(open_file(path_)).has_session();
    if (std::exchange(has_visited, true)) return;
    put_rows(Database::open(path_, tiny_options()), "late", expected_["late"] = {{"k", "v"}});
  });
  EXPECT_FALSE(has_joined);
  EXPECT_TRUE(report.losses.empty());
  EXPECT_TRUE(contents_of(target_) == expected_);
}

TEST_F(Salvage, EndsThoughVisitorsKeepComing) {
  int visits = 0;
  const SalvageReport report = salvage(path_, target_, [&](const Progress& /*progress*/) {
    if (Membership(open_file(path_)).has_session()) return;
    put_rows(Database::open(path_, tiny_options()), "late",
             expected_["late"] = {{"k", std::to_string(++visits)}});
  });
  EXPECT_TRUE(report.losses.empty());
  EXPECT_TRUE(contents_of(target_) == expected_);
}

TEST_F(Salvage, NorDoesOneOfAClosedDatabaseThatKeepsItsLog) {
  {
    Database database = Database::open(path_, tiny_options());
    replica::keep_log_of_lone(handle_of(database), 64 << 20);
    put_rows(database, "kept", expected_["kept"] = {{"k", "v"}});
  }
  ASSERT_TRUE(read_file_header(open_file(path_)).value().needs_log());
  for (const bool writes : {false, true}) {
    bool has_opened = false;
    const SalvageReport report = salvage(path_, target_, [&](const Progress& /*progress*/) {
      if (std::exchange(has_opened, true)) return;
      Database database = Database::open(path_, tiny_options());
      for (int round = 0; writes && round < 3; ++round) {  // which reuses the blocks that the salvage reads
        put_rows(database, "first", numbered_rows(3000, 90 + round));
        database.checkpoint();
      }
    });
    EXPECT_TRUE(has_opened && report.losses.empty());
    EXPECT_TRUE(contents_of(target_) == (writes ? contents_of(path_) : expected_));
    fs::remove(target_);
  }
}

TEST_F(Salvage, LosesOnlyADamagedLeafOrValue) {
  const std::array pages = {pages_to("second", key_of(1500)).back(), pages_to("first", key_of(7)).back()};
  for (const PageId page : pages) spoil(page);
  const SalvageReport report = salvage_honestly();
  EXPECT_EQ(report.losses.size(), 2U);
  EXPECT_GT(report.rows, 5980U);
  EXPECT_EQ(rescued_["first"].size(), 2999U);
}

TEST_F(Salvage, FindsTheRowsBelowADamagedBranch) {
  const std::vector<PageId> pages = pages_to("first", key_of(1500));
  ASSERT_GE(pages.size(), 3U);
  spoil(pages[0]);
  spoil(pages[1]);
  EXPECT_EQ(salvage_honestly().stray_rows, 0U);
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, DoesNotGuessWhichOfTwoTablesARowBelongsTo) {
  for (const PageId page : {pages_to("first", key_of(0))[0], pages_to("second", key_of(0))[0]}) spoil(page);
  EXPECT_EQ(salvage_honestly().stray_rows, 6000U);
}

TEST_F(Salvage, PutsNoStrayRowsInATableThatAnEarlierOneLeft) {
  expected_["lost+found.0"] = numbered_rows(3000, 10, 555);
  put_rows(Database::open(path_), "lost+found.0", expected_["lost+found.0"]);
  flatten();
  for (const PageId page : {pages_to("first", key_of(0))[0], pages_to("second", key_of(0))[0]}) spoil(page);
  EXPECT_EQ(salvage_honestly().stray_rows, 6000U);
}

class SalvageOfAValueThatLooksLikeLeaves : public Damaged {
 protected:
  void SetUp() override {
    Damaged::SetUp();
    expected_["second"]["only in the second"] = "value";
    put_rows(Database::open(path_), "second", {{"only in the second", "value"}});
    flatten();
    const std::string leaf = read_file(path_).substr(
        block_of(pages_to("second", "only in the second").back()) * page_bytes + sizeof(PageHeader),
        page_bytes - sizeof(PageHeader));
    // Its leaf splits off later, so a search by page number meets the value first.
    Rows& third = expected_["third"] = {{"value", std::string(leaf.size(), 'x') + leaf + leaf}};
    put_rows(Database::open(path_), "third", third);
    third.merge(numbered_rows(100, 100));
    put_rows(Database::open(path_), "third", numbered_rows(100, 100));
    flatten();
    pages_ = pages_to("third", "value");
  }

  std::vector<PageId> pages_;
};

TEST_F(SalvageOfAValueThatLooksLikeLeaves, TakesNoRowsFromIt) {
  spoil(pages_[0]);
  EXPECT_EQ(salvage_honestly().stray_rows, 0U);
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(SalvageOfAValueThatLooksLikeLeaves, PutsNoneInATableIfItsOwnLeafIsLostToo) {
  for (const PageId page : {pages_[0], pages_[pages_.size() - 2]}) spoil(page);
  EXPECT_GT(salvage_honestly().stray_rows, 90U);
}

TEST_F(Salvage, CopiesPagesThatLieFarAboveAReservationThatWasNeverWritten) {
  {
    Database database = Database::open(path_, tiny_options());
    const Table first = database.table("first");
    expected_["early"] = numbered_rows(1000, 100);  // which use up the free pages
    for (const auto& row : expected_["early"]) put_rows(database, "early", {row});
    const std::string huge(100 << 20, 'x');
    const std::unique_ptr<Child> importer = stop_child_at("txn.wrote_layer_chunk", [&] {
      database.update([&](Transaction& transaction) { transaction.put(first, "huge", huge); });
    });
    expected_["late"] = numbered_rows(500, 100);
    for (const auto& row : expected_["late"]) put_rows(database, "late", {row});
    ASSERT_GT(pages_to("late", key_of(499)).back(), 100'000U);
  }
  EXPECT_TRUE(salvage_honestly().losses.empty());
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, NeedsNeitherTheHeaderNorTheRootPageNorTheFreeList) {
  for (const uint32_t block : {block_of(2), block_of(3), 0U}) spoil_block(block);
  EXPECT_THROW(Database::open(path_), Error);
  salvage_honestly();
  for (const auto& [name, rows] : expected_) EXPECT_TRUE(rescued_.at(name) == rows) << name;
}

TEST_F(Salvage, OfALargeFileThatIsNoDatabaseCanBeAbandoned) {
  const std::string other = target_ + "-source";
  write_file(other, patterned(4 << 20, 1));
  const OnProgress give_up = [](const Progress& progress) {
    if (progress.done_bytes != 0) throw Error(Errc::interrupted, "enough");
  };
  EXPECT_THAT([&] { salvage(other, target_, give_up); }, FailsWith(Errc::interrupted, "enough"));
}

TEST_F(Salvage, RefusesALaterReleasesFileButNotOneWhoseVersionIsDamaged) {
  const Identity sound = read_file_header(open_file(path_)).value().identity;
  for (const bool by_flag : {false, true}) {
    Identity later = sound;
    by_flag ? later.features = 1 : later.version += version_scale;
    later.checksum = checksum(bytes_of(later).first(offsetof(Identity, checksum)));
    overwrite(path_, 0, std::string(bytes_of(later).data(), sizeof later));
    EXPECT_THAT([&] { salvage(path_, target_); }, FailsWith(Errc::incompatible, "upgrade Wharf"));
  }
  overwrite(path_, offsetof(Identity, version), "X");
  salvage_honestly();
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, ReadsTheLogEvenWithoutTheHeader) {
  commit_and_crash(50);
  spoil_block(0);
  salvage_honestly();
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, WithNoHeaderTakesNoOtherDatabasesLog) {
  const std::string other = dir_.file("other.db");
  crash_after(other, tiny_options(), [](Database& database) { put_rows(database, "foreign", {{"a", "b"}}); });
  path_ = dir_.file("new.db");
  Database::open(path_, tiny_options());  // whose root is older than that log
  for (const char* side : {"-commits", "-note"}) fs::rename(other + side, path_ + side);
  spoil_block(0);
  EXPECT_THAT(salvage(path_, target_).losses,
              testing::Contains(testing::Field(&Loss::cause, HasSubstr("has no log"))));
  EXPECT_TRUE(contents_of(target_).empty());
}

TEST_F(Salvage, WithNoHeaderFindsAFewPagesInALongFile) {
  path_ = dir_.file("other.db");
  expected_ = {{"few", numbered_rows(10, 100)}};
  put_rows(Database::open(path_, tiny_options()), "few", expected_["few"]);
  flatten();
  spoil_block(0);
  spoil_block(1);
  fs::resize_file(path_, 64 << 20);
  salvage_honestly();
  EXPECT_EQ(rescued_["few"], expected_["few"]);
}

TEST_F(Salvage, FindsThePagesThatOnlyTheLogHas) {
  path_ = dir_.file("other.db");
  const Options options{.geometry = {.page_bytes = 2 * page_bytes, .segment_bytes = 1 << 20}};
  expected_ = {{"few", numbered_rows(3, 10)}};
  crash_after(path_, options, [&](Database& database) {
    put_rows(database, "few", expected_["few"]);
    put_rows(database, "large", numbered_rows(40, 1500));  // to leave a long list of free pages
    for (uint64_t row = 0; row < 40; row += 2) put_rows(database, "large", {{key_of(row), "small"}});
  });
  overwrite(path_, 0, std::string(64 << 10, 'X'));
  salvage_honestly();
  EXPECT_EQ(rescued_["few"], expected_["few"]);
}

TEST_F(Salvage, WithoutTheLogLosesOnlyTheLatestCommitsAndSaysSo) {
  commit_and_crash(50);
  fs::remove(path_ + "-commits");
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("log is missing"));
  expected_.erase("late");
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, KeepsTheCommitsBeforeDamageInTheLog) {
  commit_and_crash(50);
  spoil_every(path_ + "-commits", expected_["late"][key_of(30)].substr(8, 16));
  EXPECT_THAT([&] { Database::open(path_); }, FailsWith(Errc::corrupt));
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("log is damaged"));
  EXPECT_EQ(rescued_["late"].size(), 30U);
}

TEST_F(Salvage, SaysSoWhenTheHeaderOfTheLastSegmentIsDamaged) {
  commit_and_crash(400);
  fs::remove(path_ + "-note");
  const uint32_t last = survey_log().headers.rbegin()->second.segment;
  for (const uint32_t copy : {0, 1})
    overwrite(path_ + "-commits", segment_offset(last, segment_bytes, copy), "XXXX");
  // If the main file has come to name a position in that segment, the log looks too short for it.
  EXPECT_THAT(
      [&] { Database::open(path_); },
      testing::AnyOf(FailsWith(Errc::corrupt), FailsWith(Errc::incompatible, "is newer than its log")));
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("log is damaged"));
}

TEST_F(Salvage, SaysSoWhenTheLogWasCutShort) {
  commit_and_crash(50);
  fs::resize_file(path_ + "-commits",
                  read_file(path_ + "-commits").find(expected_["late"][key_of(30)].substr(8, 16)));
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("cut short"));
}

TEST_F(Salvage, SaysSoWhenTheLogWasCutShortAndTheHeaderIsDamagedToo) {
  commit_and_crash(50);
  fs::resize_file(path_ + "-commits",
                  read_file(path_ + "-commits").find(expected_["late"][key_of(30)].substr(8, 16)));
  spoil_block(0);
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("cut short"));
}

TEST_F(Salvage, ReportsNoLossForSoundFilesThatCrashedBeforeTheSessionsFirstNote) {
  expected_["late"] = {{"a", "b"}};
  stop_child_at("marks.before_note", [&] {
    put_rows(Database::open(path_), "late", expected_["late"]);
  })->kill();
  ASSERT_TRUE(fs::remove(path_ + "-note"));
  EXPECT_THAT(salvage_honestly().losses, testing::IsEmpty());
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, SaysSoWhenNothingIsLeftToShowThatTheLogIsWhole) {
  commit_and_crash(50);
  fs::remove(path_ + "-note");
  spoil_block(0);
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("nothing shows"));
}

TEST_F(Salvage, SaysSoWhenTheLogWasCutShortAndOnlyTheHeadersNoteIsDamaged) {
  constexpr uint64_t note_offset = 48;
  commit_and_crash(50);
  fs::remove(path_ + "-note");
  fs::resize_file(path_ + "-commits",
                  read_file(path_ + "-commits").find(expected_["late"][key_of(30)].substr(8, 16)));
  overwrite(path_, note_offset, "XXXX");
  EXPECT_THAT(salvage_honestly().losses, lists_all_of("late", is_unvouched));
}

TEST_F(Salvage, SaysSoWhenOnlyTheNoteOfACheckpointShowsThatTheLogWasCutShort) {
  const std::string last = patterned(100, 77'777);
  expected_["late"] = {{"first", "kept"}, {"last", last}};
  crash_after(path_, {}, [&](Database& database) {
    for (const auto& row : expected_["late"]) put_rows(database, "late", {row});
    database.checkpoint();
  });
  fs::remove(path_ + "-note");
  fs::resize_file(path_ + "-commits", read_file(path_ + "-commits").find(last.substr(8, 16)));
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("cut short"));
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, NeedsOnlyOneCopyOfTheRootAndOfAMap) {
  put_rows(Database::open(path_), "first", {{key_of(1500), expected_["first"][key_of(1500)] = "changed"}});
  const Copies map = line_place(pages_to("first", key_of(1500)).back()).leaf.copies;
  for (const uint32_t block : {map.first, marked_root().copies.first}) spoil_block(block);
  EXPECT_TRUE(salvage_honestly().losses.empty());
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, TakesLoosePagesForALostMapAndSaysWhichRowsMayBeOutOfDate) {
  const Contents older = expected_;
  put_rows(Database::open(path_), "second", {{key_of(1500), "changed"}});
  spoil(line_place(pages_to("second", key_of(1500)).back()).leaf.copies);
  const SalvageReport report = salvage_honestly();
  EXPECT_TRUE(rescued_ == older);
  EXPECT_TRUE(is_listed(report, "second", key_of(1500)));
  EXPECT_THAT(report.losses.at(0).cause, HasSubstr("out of date"));
  EXPECT_FALSE(is_listed(report, "second", key_of(0)) || is_listed(report, "first", key_of(1500)));
}

class SalvageOfBadSectors : public Damaged {
 protected:
  static constexpr uint32_t sector_bytes = BadSector::bytes;

  void SetUp() override { expected_ = {{"t", numbered_rows(300, 100)}}; }

  const Options options_{.geometry = {.page_bytes = sector_bytes, .segment_bytes = 1 << 20}};
};

TEST_F(SalvageOfBadSectors, TakesLoosePagesForAMapThatCannotBeRead) {
  put_rows(Database::open(path_, options_), "t", expected_["t"]);
  flatten();
  const Grid sectors(sector_bytes, options_.geometry.segment_bytes);
  const Copies map = read_root(open_file(path_), sectors, marked_root()).value().map.metadata_block.copies;
  const BadSector first(path_, sectors.offset_of_block(map.first));
  const BadSector second(path_, sectors.offset_of_block(map.second));
  EXPECT_THAT(salvage(path_, target_).losses, lists_all_of("t", is_stale));
  EXPECT_TRUE(contents_of(target_) == expected_);
}

TEST_F(SalvageOfBadSectors, TakesFromTheLogAPageWhoseImageCannotBeRead) {
  expected_["t"][key_of(150)] = "the damage is here";
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "t", expected_["t"]);
    database.checkpoint();
    database.update([](Transaction& transaction) { transaction.drop_table(transaction.create_table("t")); });
    put_rows(database, "t", numbered_rows(300, 100, 7));
  });
  const BadSector bad(path_, read_file(path_).find("the damage is here"));
  EXPECT_TRUE(salvage(path_, target_).losses.empty());
  EXPECT_TRUE(contents_of(target_)["t"] == numbered_rows(300, 100, 7));
}

TEST_F(Salvage, TakesLoosePagesIfNoRootIsLeft) {
  spoil(marked_root().copies);
  EXPECT_THAT(salvage_honestly().losses,
              testing::Contains(testing::Field(&Loss::cause, HasSubstr("root is damaged"))));
  // A large value whose pages may be out of date is kept, but not passed off as its table's.
  expected_["lost+found.0"].insert(expected_["first"].extract(key_of(7)));
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, DoesNotTakeAnOlderRootsWordForWhatThereIs) {
  // Only each close checkpoints. One in between would leave changes in bundles, which are lost with the root.
  const Options options{.log_bytes_max = 128 << 20, .geometry = {.checkpoint_bytes = 16 << 20}};
  for (uint64_t session = 0; session < 3; ++session) {
    Database database = Database::open(path_, options);
    for (uint64_t first = 1000 * session; first < 1000 * (session + 1); first += 20) {
      Rows rows;
      for (uint64_t row = first; row < first + 20; ++row)
        rows[key_of(row)] = "added later" + patterned(90, row);
      put_rows(database, "added", rows);
    }
  }
  const std::string sound = read_file(path_);
  const RootRef newest = marked_root();
  // Each older root in turn is the newest that is left, and in the end none is.
  std::multimap<uint64_t, uint64_t, std::greater<>> roots;
  for (uint64_t block = 1; block < sound.size() / page_bytes; ++block) {
    if (const auto root = load<RootHeader>(&sound[block * page_bytes]);
        root.magic == RootHeader::magic_number)
      roots.emplace(root.serial, block);
  }
  ASSERT_LT(roots.rbegin()->first, newest.serial);
  for (const auto& [serial, block] : roots) {
    spoil_block(block);
    fs::remove(target_);
    EXPECT_GE(salvage(path_, target_).rows, 8999) << serial;  // all but the large value
  }
}

// A small change is stored in a bundle, which only a map leads to.
TEST_F(Salvage, ListsEveryKeyUnderAnOlderRoot) {
  put_rows(Database::open(path_), "second", {{key_of(1500), "changed"}});
  spoil(marked_root().copies);
  const SalvageReport report = salvage(path_, target_);
  EXPECT_TRUE(contents_of(target_) == expected_);
  EXPECT_THAT(report.losses, lists_all_of("second", is_stale));
}

TEST_F(Salvage, ListsEveryKeyUnderAnOlderRootAfterALaterSessionsCrash) {
  put_rows(Database::open(path_), "second", {{key_of(1500), "changed"}});
  commit_and_crash(1);
  spoil(marked_root().copies);
  EXPECT_THAT(salvage(path_, target_).losses, lists_all_of("second", is_stale));
}

// What is left looks like a crash before that checkpoint.
TEST_F(Salvage, ListsEveryKeyIfTheLogIsLostWithTheRootThatItNamed) {
  crash_after(path_, {}, [&](Database& database) {
    put_rows(database, "second", {{key_of(1500), "changed"}});
    database.checkpoint();
  });
  spoil_newest_root();
  fs::remove(path_ + "-commits");
  const SalvageReport report = salvage(path_, target_);
  EXPECT_TRUE(contents_of(target_) == expected_);
  EXPECT_THAT(report.losses, lists_all_of("second", is_unvouched));
}

// Both of a session's roots are of the generation before the next one's log.
TEST_F(Salvage, ListsEveryKeyIfTheHeaderIsLostWithTheRootThatItNamed) {
  {
    Database database = Database::open(path_);
    put_rows(database, "second", {{key_of(1500), "older"}});
    database.checkpoint();
    put_rows(database, "second", {{key_of(1500), "newer"}});
  }
  commit_and_crash(1);
  spoil(marked_root().copies);
  spoil_block(0);
  const SalvageReport report = salvage(path_, target_);
  EXPECT_EQ(contents_of(target_)["second"][key_of(1500)], "older");
  EXPECT_THAT(report.losses, lists_all_of("second", is_unvouched));
}

TEST_F(Salvage, KeepsTheLargeValuesOfADamagedLogBesideACheckpointThatNeverEnded) {
  const Options options{.geometry = {.page_bytes = page_bytes, .segment_bytes = 1 << 20}};
  path_ = dir_.file("other.db");
  expected_ = {{"files", {{"kept", patterned(5000, 1)}}}};
  stop_child_at("checkpoint.before_reset", [&] {
    Database database = Database::open(path_, options);
    put_rows(database, "files", expected_["files"]);
    put_rows(database, "files", {{"lost", "the damage is here"}});
    put_rows(database, "files", {{"later", patterned(5000, 2)}});
    database.checkpoint();
  })->kill();
  const std::string main = read_file(path_);
  for (size_t block = 1; block < main.size() / page_bytes; ++block) {  // as if it had not got to its root
    const auto root = load<RootHeader>(&main[block * page_bytes]);
    if (root.magic == RootHeader::magic_number && root.serial > marked_root().serial) spoil_block(block);
  }
  spoil_every(path_ + "-commits", "damage is here");
  EXPECT_THAT(salvage_honestly().losses,
              testing::ElementsAre(testing::Field(&Loss::table, std::nullopt), testing::Truly(is_unvouched)));
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, DoubtsAPageThatADamagedLogRebuildsAsItWasBeforeTheLastCheckpoint) {
  path_ = dir_.file("other.db");
  const Options options{.geometry = {.page_bytes = page_bytes, .segment_bytes = 1 << 20}};
  crash_after(path_, options, [](Database& database) {
    put_rows(database, "t", {{"first", "kept"}});
    put_rows(database, "marks", {{"mark", "the damage is here"}});
    put_rows(database, "t", {{"second", "is in the checkpoint"}});
    database.checkpoint();
  });
  spoil_block(read_file(path_).find("is in the checkpoint") / page_bytes);
  spoil_every(path_ + "-commits", "damage is here");
  const SalvageReport report = salvage(path_, target_);
  EXPECT_EQ(contents_of(target_)["t"], (Rows{{"first", "kept"}}));
  EXPECT_THAT(report.losses, lists_all_of("t", is_stale));
}

class SalvageWithNoHeader : public Damaged {
 protected:
  static void change(Database& database, const std::string& value) {
    put_rows(database, "second", {{key_of(1500), value}});
  }

  void leave_a_root_that_never_counted(bool after_a_checkpoint) {
    const PageId leaf = pages_to("second", key_of(1500)).back();
    crash_after(path_, {}, [&](Database& database) {
      change(database, "stored");
      if (after_a_checkpoint) database.checkpoint();
      change(database, "<never counted>");
      instrumented::on_step([](std::string_view step) {
        if (step == "checkpoint.before_reset") _exit(0);
      });
      database.checkpoint();
    });
    crash_after(path_, {}, [&](Database& database) {
      instrumented::on_step([](std::string_view step) {  // or the background might write another root
        if (step == "checkpoint_step.before_announce") sleep_forever();
      });
      change(database, "only in the log");
    });
    expected_["second"][key_of(1500)] = "only in the log";
    const platform::File file = open_file(path_);
    const Root uncounted =
        read_root(file, grid, ops::LooseBlocks(file, page_bytes, {}).roots().front()).value();
    spoil(MapReader(file, grid)
              .locate(uncounted.map, grid.group_of(leaf))
              .leaf.copies);  // as the next checkpoint may
    spoil_block(0);
  }
};

TEST_F(SalvageWithNoHeader, TakesTheRootThatTheLogNamesOverOneThatNeverCounted) {
  leave_a_root_that_never_counted(true);
  EXPECT_TRUE(salvage_honestly().losses.empty());
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(SalvageWithNoHeader, TakesTheRootThatTheLogBeganWithIfItNamesNoOther) {
  put_rows(Database::open(path_), "second",
           {{key_of(1510), expected_["second"][key_of(1510)] = "in a bundle"}});
  leave_a_root_that_never_counted(false);
  EXPECT_THAT(salvage_honestly().losses, testing::Not(testing::Contains(testing::Truly(is_stale))));
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, LetsNoStaleLeafTakeThePagesOfASoundTable) {
  path_ = dir_.file("other.db");
  put_rows(Database::open(path_, tiny_options()), "files", {{"file", patterned(20'000, 1)}});
  const PageId leaf = pages_to("files", "file").front();
  flatten();
  const std::string old_leaf = read_file(path_).substr(block_of(leaf) * page_bytes, page_bytes);
  put_rows(Database::open(path_), "files", {{"file", "gone"}});
  for (const auto& row : numbered_rows(100, 100)) put_rows(Database::open(path_), "sound", {row});
  const PageId sound = pages_to("sound", key_of(0)).front();

  const platform::File file = open_file(path_);
  const std::unique_ptr<ops::RawPages> current = ops::RawPages::open(file);
  uint64_t stale_reads = 0;
  PlainReader pages(
      page_bytes, path_,
      [&](PageId id, MutableBytes page) {
        const PageRef held = current->reader().read(id);
        std::memcpy(page.data(), id == leaf ? old_leaf.data() : held.body() - sizeof(PageHeader), page_bytes);
        stale_reads += id == leaf;
      },
      [](PageId /*first*/, uint32_t /*count*/) {});
  ops::Meter meter(path_, full_speed);
  ops::TolerantWalk walk(pages, current->page_limit(), stale_reads, meter);
  uint64_t rows = 0;
  const auto visit = [&](const PageRef& /*leaf*/, const std::string& /*key*/, const tree::Value& value) {
    walk.read_value(value);
    ++rows;
  };
  walk.walk(leaf, {}, visit);
  EXPECT_TRUE(walk.walk(sound, {}, visit).empty());
  EXPECT_EQ(rows, 101U);
}

TEST_F(Salvage, WithoutTheLogKeepsWhatCheckpointsStored) {
  expected_["late"] = numbered_rows(400, 50);
  crash_after(path_, {}, [&](Database& database) {
    for (const auto& row : expected_["late"]) put_rows(database, "late", {row});
    database.checkpoint();
  });
  fs::remove(path_ + "-commits");
  EXPECT_THAT(salvage_honestly().losses.at(0).cause, HasSubstr("log is missing"));
  EXPECT_TRUE(rescued_ == expected_);
}

TEST_F(Salvage, CopiesWhatIsLeftOfATruncatedFile) {
  fs::resize_file(path_, fs::file_size(path_) * 3 / 4 + 100);
  EXPECT_GT(salvage_honestly().rows, 3000U);
}

TEST_F(Salvage, IncludesALargeTransactionThatWasNotYetMerged) {
  const auto change = [&](Transaction& transaction) {
    const Table first = transaction.create_table("first");
    transaction.erase(first, Range{key_of(100), key_of(2000)});
    transaction.erase(first, key_of(2500));
    put_all(transaction, first, numbered_rows(500, 200, 77));
    put_all(transaction, transaction.create_table("third"), numbered_rows(500, 100));
    transaction.drop_table(transaction.create_table("second"));
  };
  Database database = Database::open(path_, tiny_options());
  stop_child_at("txn.drained_chunk", [&] { database.update(change); })->kill();
  wait_for_commit(database, database.stats().ordered, {});
  EXPECT_TRUE(salvage(path_, target_).losses.empty());
  EXPECT_TRUE(contents_of(target_) == contents_of(database.snapshot()));
  EXPECT_EQ(contents_of(target_).count("third"), 1U);
}

TEST_F(Salvage, DoesNotPutRowsThatItFindsOverThoseOfALargeTransaction) {
  leave_unmerged([](Transaction& transaction, Table first) {
    transaction.erase(first, Range{key_of(1000), key_of(2000)});
    put_all(transaction, first, numbered_rows(500, 200, 77));
  });
  spoil(pages_to("first", key_of(0))[0]);
  EXPECT_EQ(salvage_honestly().stray_rows, 3000U);
  EXPECT_TRUE(rescued_["first"] == numbered_rows(500, 200, 77));
}

TEST_F(Salvage, SaysSoWhenOlderRowsShowThroughADamagedLargeTransaction) {
  const Rows changed = numbered_rows(500, 200, 77);
  leave_unmerged([&](Transaction& transaction, Table first) { put_all(transaction, first, changed); });
  Database::open(path_, {.read_only = true});  // whose close stores it
  spoil_block(read_file(path_).find(changed.at(key_of(250))) / page_bytes);
  EXPECT_THAT(salvage(path_, target_).losses,
              testing::Contains(testing::Field(&Loss::cause, HasSubstr("may be there only in part"))));
}

TEST_F(Salvage, ListsEveryKeyIfItCannotTellWhetherALargeTransactionLiesOverThem) {
  const Contents older = expected_;
  leave_unmerged([](Transaction& transaction, Table first) {
    put_all(transaction, first, numbered_rows(500, 200, 77));
  });
  Database::open(path_, {.read_only = true});  // whose close stores it
  spoil(tree::root_page);
  const platform::File file = open_file(path_);
  spoil(
      read_root(file, grid, marked_root()).value().delta_buffers.metadata_block.copies);  // and so its mirror
  Line line;
  ASSERT_TRUE(MapReader(file, grid).read(line_place(tree::root_page), line));
  for (const Part& bundle : line.bundles) {  // which may have it whole
    if (bundle.has(tree::root_page)) overwrite(path_, bundle.place.offset(), "XXXX");
  }
  const SalvageReport report = salvage(path_, target_);
  EXPECT_TRUE(contents_of(target_)["first"] == older.at("first"));
  EXPECT_THAT(report.losses, lists_all_of("first", is_unvouched));
}

}  // namespace
}  // namespace wharf::test
