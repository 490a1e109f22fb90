// Whole databases, on real files.
#include <sys/resource.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "api/fixture.h"
#include "base/scope_exit.h"
#include "files/file_header.h"
#include "platform/instrumented/hooks.h"
#include "store/root.h"
#include "support/random.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

namespace fs = std::filesystem;

Options tiny_options() {
  return {.geometry = Geometry::tiny()};
}

std::string contents(const std::string& path) {
  std::string bytes(fs::file_size(path), '\0');
  std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

void replace_contents(const std::string& path, const std::string& bytes) {
  std::ofstream(path, std::ios::binary | std::ios::trunc) << bytes;
}

void change_rows(Database& database, Rows& rows, Random& random, uint64_t keys, int count) {
  Rows changes;
  for (int index = 0; index < count; ++index)
    changes[key_of(random.below(keys))] = patterned(random.one_in(20) ? 1500 : 40, random.next());
  database.update([&](Transaction& change) { put_all(change, change.create_table("main"), changes); });
  for (const auto& [key, value] : changes) rows[key] = value;
}

Rows all_rows(Database& database) {
  Snapshot snapshot = database.snapshot();
  const std::optional<Table> table = snapshot.find_table("main");
  return table ? rows_of(snapshot, *table) : Rows{};
}

class Store : public Api {
 protected:
  Store() : Api(tiny_options()) {}

  void churn(Rows& model, int sweeps) {
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      change_rows(db(), model, random_, 4000, 12);
      db().checkpoint();
    }
  }

  Random random_{1};
};

TEST_F(Store, RowsSurviveMergesRewritesAndReopening) {
  Rows model = numbered_rows(4000, 40);
  load(model);
  for (int round = 0; round < 4; ++round) {
    churn(model, 50);
    ASSERT_EQ(rows(), model);
    reopen();
    ASSERT_EQ(rows(), model);
    ASSERT_THAT(check(db()).damage, testing::IsEmpty());
  }
}

TEST_F(Store, ALongLastCheckpointRewritesNoGroupThatHasSmallChanges) {
  // Commits each draw a nonce, and together those are no small change to their page.
  instrumented::always_choose("commit.no_nonce");
  const ScopeExit restore([]() noexcept { instrumented::always_choose(nullptr); });
  options_.geometry.checkpoint_bytes = 16 << 20;
  reopen();
  Rows model = numbered_rows(20'000, 40);
  load(model);
  db().checkpoint();
  // In few commits, so that no padding can make an ordinary checkpoint due first.
  for (uint64_t first = 0; first < model.size(); first += 100) {
    Rows changed;
    for (uint64_t row = first; row < first + 100; row += 10)
      changed[key_of(row)] = model[key_of(row)] = patterned(40, row + 1);
    db().update([&](Transaction& change) { put_all(change, table_, changed); });
  }
  ASSERT_GT(db().stats().backlog_bytes, 4 * options_.geometry.segment_bytes);
  std::atomic<int> rewrites = 0;
  instrumented::on_step([&](std::string_view step) { rewrites += step == "sweep.rewrites" ? 1 : 0; });
  reopen();
  instrumented::on_step({});
  EXPECT_EQ(rewrites, 0);
  EXPECT_EQ(rows(), model);
}

TEST_F(Store, FreedBlocksAreUsedAgain) {
  Rows model = numbered_rows(4000, 40);
  load(model);
  churn(model, 600);
  const CheckReport report = check(db());
  EXPECT_LT(fs::file_size(path()), 2 * report.pages * report.page_bytes);
}

TEST_F(Store, SnapshotsKeepTheirVersionsAndHoldUpNoReset) {
  Rows model = numbered_rows(4000, 40);
  load(model);
  std::vector<std::pair<Snapshot, Rows>> held;
  for (int round = 0; round < 4; ++round) {
    held.emplace_back(db().snapshot(), model);
    churn(model, 40);
  }
  EXPECT_GT(db().stats().horizon, held.back().first.position());
  EXPECT_GT(db().stats().retained_bytes, 0);
  for (auto& [snapshot, expected] : held) EXPECT_EQ(rows_of(snapshot, table_), expected);
}

TEST_F(Store, OverTheCapTheOldestSnapshotExpires) {
  options_.retained_bytes_max = 8 << 10;
  reopen();
  Rows model = numbered_rows(4000, 40);
  load(model);
  Snapshot snapshot = db().snapshot();
  churn(model, 60);
  EXPECT_THAT([&] { rows_of(snapshot, table_); }, FailsWith(Errc::snapshot_expired));
  EXPECT_EQ(rows(), model);
}

TEST_F(Store, APausedCheckpointerHoldsUpNobodyAndHarmsNothingOnWaking) {
  Rows model = numbered_rows(4000, 40);
  load(model);
  for (const char* step : {"checkpoint_step.before_announce", "checkpoint.before_write",
                           "checkpoint_step.before_order", "checkpoint_step.ordered"}) {
    db().checkpoint();
    change_rows(db(), model, random_, 4000, 12);
    Child child([&] {
      std::atomic<bool> stopped = false;
      instrumented::on_step([&](std::string_view reached) {
        if (reached == step && !stopped.exchange(true)) raise(SIGSTOP);
      });
      Database database = Database::open(path(), options_);
      // The parent's background thread may have left nothing to do.
      for (database.checkpoint(); !stopped; database.checkpoint())
        database.update([](Transaction& change) { change.add(change.create_table("other"), "count", 1); });
    });
    ASSERT_TRUE(child.stops()) << step;
    churn(model, 20);
    child.resume();
    EXPECT_TRUE(child.succeeds()) << step;
    reopen();
    ASSERT_EQ(rows(), model) << step;
    ASSERT_THAT(check(db()).damage, testing::IsEmpty()) << step;
  }
}

// The limit on a file's size stands in for a full disk. The log has all that it needs by then.
TEST_F(Store, WithNoRoomToGrowRowsCanStillBeChangedErasedAndCheckpointed) {
  options_.log_bytes_max = 1 << 20;
  reopen();
  load(numbered_rows(40'000, 100));
  db().checkpoint();
  const Database keeps_the_side_files = Database::open(path(), options_);
  reopen();  // ends our background thread, which has no limit and could grow the file past the child's
  const Shared<std::atomic<uint64_t>> commits;
  Child child([&] {
    Database database = Database::open(path(), options_);
    signal(SIGXFSZ, SIG_IGN);
    const rlimit limit{fs::file_size(path()) + (64 << 10), RLIM_INFINITY};
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
    const auto put = [&](uint64_t number, uint64_t seed) {
      database.update([&](Transaction& change) { change.put(table_, key_of(number), patterned(100, seed)); });
      ++*commits;
    };
    const auto fill = [&] {
      for (uint64_t number = 40'000; number < 100'000; ++number) put(number, number);
    };
    EXPECT_THAT(fill, FailsWith(Errc::no_space));
    for (uint64_t round = 0; round < 3000; ++round) put(random_.below(40'000), round);
    for (uint64_t number = 0; number < 40'000; number += 40, ++*commits)
      database.update([&](Transaction& change) { change.erase(table_, key_of(number)); });
    database.checkpoint();
  });
  // It makes some 10,000 syncs in turn, so each commit has a limit and their sum has none.
  for (uint64_t seen = 0; !child.has_ended(); seen = *commits)
    ASSERT_TRUE(eventually([&] { return child.poll() || *commits != seen; }));
  EXPECT_TRUE(child.succeeds());
  EXPECT_THAT(check(db()).damage, testing::IsEmpty());
}

TEST_F(Store, ABackupRestores) {
  Rows model = numbered_rows(1000, 40);
  load(model);
  churn(model, 10);
  const TempDir other;
  backup(db(), other.file() + ".backup");
  restore({other.file() + ".backup"}, other.file());
  Database restored = Database::open(other.file());
  EXPECT_EQ(all_rows(restored), model);
}

// What a checkpoint has dropped stays in the file, sound in itself, until its blocks are used again.
class Seals : public testing::Test {
 protected:
  static void put_and_close(const std::string& path, const std::string& value) {
    Database::open(path, tiny_options()).update([&](Transaction& change) {
      change.put(change.create_table("main"), "key", value);
    });
  }

  static RootRef root_of(const std::string& path) {
    return read_file_header(platform::File::open(path, platform::Access::read).value()).value().closed.root;
  }

  void change_root(const std::function<void(Root&)>& change) const {
    const Grid grid(Geometry::tiny().page_bytes, Geometry::tiny().segment_bytes);
    const platform::File file = platform::File::open(path_, platform::Access::write).value();
    FileHeader header = read_file_header(file).value();
    Root root = read_root(file, grid, header.closed.root).value();
    change(root);
    const std::vector<char> metadata_block = encode_root(root, grid);
    file.write(grid.offset_of_block(header.closed.root.copies.first), metadata_block);
    header.closed.root.checksum = checksum(metadata_block);
    write_closed_mark(file, header.identity.database_id, header.closed);
  }

  static Copies first_leaf(const std::string& path) {
    const Grid grid(Geometry::tiny().page_bytes, Geometry::tiny().segment_bytes);
    const platform::File file = platform::File::open(path, platform::Access::read).value();
    return MapReader(file, grid).locate(read_root(file, grid, root_of(path)).value().map, 0).leaf.copies;
  }

  void expect_damaged(const std::string& bytes) {
    replace_contents(path_, bytes);
    const auto read = [&] {
      Database database = Database::open(path_, tiny_options());
      all_rows(database);
    };
    EXPECT_THAT(read, FailsWith(Errc::corrupt));
  }

  TempDir dir_;
  std::string path_ = dir_.file();
};

TEST_F(Seals, AnOlderMapInTheNewOnesPlaceServesNoOldRow) {
  put_and_close(path_, "old");
  const size_t size = Geometry::tiny().page_bytes;
  const std::string old_leaf = contents(path_).substr(first_leaf(path_).first * size, size);
  put_and_close(path_, "new");
  const Copies leaf = first_leaf(path_);
  expect_damaged(
      contents(path_).replace(leaf.first * size, size, old_leaf).replace(leaf.second * size, size, old_leaf));
}

// The file is sparse: the root's end is raised, and the blocks in between have no owner.
TEST_F(Seals, HoldInBlocksFarIntoTheFile) {
  constexpr uint32_t far_block = (1 << 23) - 100;
  put_and_close(path_, "value");
  change_root([&](Root& root) {
    root.loose.clear();
    root.end = far_block;
  });
  fs::resize_file(path_, uint64_t{far_block} * Geometry::tiny().page_bytes);
  Rows rows{{"key", "value"}};
  Random random(3);
  // The map may also land in the few blocks that are free at the start of the file.
  for (int session = 0; session < 3 || first_leaf(path_).first <= far_block; ++session) {
    ASSERT_LT(session, 20);
    Database database = Database::open(path_, tiny_options());
    const Rows before = rows;
    Snapshot old = database.snapshot();
    for (int sweep = 0; sweep < 20; ++sweep) {
      change_rows(database, rows, random, 4000, 500);
      database.checkpoint();
    }
    EXPECT_EQ(rows_of(old, old.find_table("main").value()), before);
    EXPECT_EQ(all_rows(database), rows);
  }
}

TEST_F(Seals, ZeroingEitherCopyLosesNothingAndCheckReportsIt) {
  put_and_close(path_, "value");
  const std::string bytes = contents(path_);
  const size_t size = Geometry::tiny().page_bytes;
  const Copies root = root_of(path_).copies;
  const Copies leaf = first_leaf(path_);
  for (const uint32_t block : {root.first, root.second, leaf.first, leaf.second}) {
    replace_contents(path_, std::string(bytes).replace(block * size, size, size, '\0'));
    Database database = Database::open(path_, tiny_options());
    EXPECT_EQ(all_rows(database), (Rows{{"key", "value"}}));
    const CheckReport report = check(database);
    ASSERT_EQ(report.damage.size(), 1);
    EXPECT_THAT(report.damage[0].cause, testing::HasSubstr("nothing is lost"));
  }
}

TEST_F(Seals, AFileWithAnUnknownFeatureIsRefusedAndLeftAsItIs) {
  put_and_close(path_, "value");
  change_root([](Root& root) { root.features = uint64_t{1} << 40; });
  const std::string before = contents(path_);
  EXPECT_THAT([&] { Database::open(path_, tiny_options()); }, FailsWith(Errc::incompatible, "newer"));
  EXPECT_EQ(contents(path_), before);
}

TEST_F(Seals, ACopysRootWithTheSameSerialAndPlaceIsNotTakenForOurs) {
  const std::string copy = path_ + ".copy";
  put_and_close(path_, "old");
  fs::copy_file(path_, copy);
  put_and_close(path_, "one");
  put_and_close(copy, "two");
  ASSERT_EQ(root_of(path_).serial, root_of(copy).serial);
  ASSERT_EQ(root_of(path_).copies, root_of(copy).copies);
  expect_damaged(contents(path_).substr(0, 512) + contents(copy).substr(512));
}

// Copies of one database's files, and every state that it has committed.
class Mixtures : public testing::Test {
 protected:
  struct Copy {
    std::string main;
    std::string log;  // empty if it was closed
  };

  Copy go_on(int sweeps, bool closed) {
    std::optional<Database> database = Database::open(source_.file(), tiny_options());
    for (int sweep = 0; sweep < sweeps; ++sweep) {
      database->checkpoint();
      change_rows(*database, rows_, random_, 200, states_.size() == 1 ? 200 : 4);
      states_.push_back(rows_);
    }
    if (!closed) return {contents(source_.file()), contents(source_.file() + "-commits")};
    database.reset();
    return {contents(source_.file()), ""};
  }

  // Reads the copy, commits to it across checkpoints, and reads it again. Any step may find damage.
  void expect_committed_state_or_error(const std::string& main, const std::string& log) {
    const TempDir dir;
    replace_contents(dir.file(), main);
    if (!log.empty()) replace_contents(dir.file() + "-commits", log);
    std::optional<Database> database;
    std::vector<Rows> candidates = states_;
    // Row by row, so that an error in one page cannot hide a stale row in another.
    const auto read_what_can_be_read = [&] {
      for (uint64_t number = 0; number < 200; ++number) {
        const bool read = works([&] {
          Snapshot snapshot = database->snapshot();
          const std::optional<Table> table = snapshot.find_table("main");
          const std::optional<std::string> value =
              table ? snapshot.get(*table, key_of(number)) : std::nullopt;
          std::erase_if(candidates, [&](const Rows& rows) {
            const auto row = rows.find(key_of(number));
            return value != (row == rows.end() ? std::nullopt : std::optional(row->second));
          });
        });
        ++(read ? rows_read_ : errors_);
      }
      EXPECT_FALSE(candidates.empty());
    };
    if (!works([&] { database = Database::open(dir.file(), tiny_options()); })) return;
    read_what_can_be_read();
    for (int round = 0; round < 6; ++round) {
      works([&] {
        database->update([&](Transaction& change) {
          change.put(change.create_table("other"), "", patterned(900, round));
        });
        database->checkpoint();
      });
    }
    database.reset();
    if (works([&] { database = Database::open(dir.file(), tiny_options()); })) read_what_can_be_read();
  }

  // Every cut between a front and a back, each sector alone, and random shares of sectors and of bytes.
  void mix(const Copy& one, const Copy& other) {
    constexpr size_t sector = 512;
    std::string from = other.main;
    from.resize(std::max(from.size(), one.main.size()));
    const auto try_taking = [&](size_t unit, const std::function<bool(size_t)>& takes) {
      std::string main = one.main;
      main.resize(from.size());
      for (size_t at = 0; at < main.size(); at += unit) {
        if (takes(at)) main.replace(at, unit, from, at, unit);
      }
      if (!tried_.insert(main).second) return;
      expect_committed_state_or_error(main, one.log);
      if (other.log != one.log) expect_committed_state_or_error(main, other.log);
    };
    for (size_t cut = 0; cut < from.size(); cut += sector) {
      try_taking(sector, [&](size_t at) { return at >= cut; });
      try_taking(sector, [&](size_t at) { return at == cut; });
    }
    for (uint64_t share = 2; share < 20; ++share) {
      try_taking(sector, [&](size_t) { return random_.one_in(share); });
      try_taking(1, [&](size_t) { return random_.one_in(share * share * share * 4); });
    }
    tried_.clear();
    EXPECT_GT(rows_read_, 0);
    EXPECT_GT(errors_, 0);
  }

 private:
  TempDir source_;
  Random random_{2};
  Rows rows_;
  std::vector<Rows> states_{{}};
  std::set<std::string> tried_;
  uint64_t rows_read_ = 0;
  uint64_t errors_ = 0;
};

TEST_F(Mixtures, OfTwoClosedFilesGiveACommittedStateOrAnError) {
  const Copy older = go_on(5, true);
  mix(older, go_on(9, true));
}

TEST_F(Mixtures, OfTwoClosedFilesDoSoWithTheNewerInFront) {
  const Copy older = go_on(5, true);
  mix(go_on(9, true), older);
}

TEST_F(Mixtures, OfTwoLiveFilesGiveACommittedStateOrAnError) {
  const Copy older = go_on(5, false);
  mix(older, go_on(9, false));
}

TEST_F(Mixtures, OfTwoLiveFilesDoSoWithTheNewerInFront) {
  const Copy older = go_on(5, false);
  mix(go_on(9, false), older);
}

}  // namespace
}  // namespace wharf::test
