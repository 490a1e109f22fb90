// What has been erased cannot be read in the bytes of a later backup, or of a file that has been compacted.
#include <random>
#include <set>

#include "base/scope_exit.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

using testing::IsEmpty;
using Marks = std::set<std::string>;

// Keys and values repeat a mark, such as "V000123;", so that any piece of them that is left can be found.
constexpr size_t mark_bytes = 8;
constexpr char key_mark = 'K';
constexpr char value_mark = 'V';

std::string marked(char kind, uint64_t number, size_t repeats) {
  const std::string mark = kind + std::to_string(1'000'000 + number).substr(1) + ';';
  std::string text;
  while (repeats-- > 0) text += mark;
  return text;
}

void collect_marks(Bytes bytes, char kind, Marks& marks) {
  for (size_t at = bytes.find(kind); at != Bytes::npos; at = bytes.find(kind, at + 1)) {
    const Bytes mark = bytes.substr(at, mark_bytes);
    if (mark.find_first_not_of("0123456789", 1) == mark_bytes - 1 && mark.back() == ';') marks.emplace(mark);
  }
}

// The marks in the file that no row or table's name has.
Marks remains_in(const std::string& file, char kind, const Contents& contents) {
  Marks found;
  collect_marks(read_file(file), kind, found);
  Marks live;
  for (const auto& [name, rows] : contents) {
    collect_marks(name, kind, live);
    for (const auto& [key, value] : rows) collect_marks(key + value, kind, live);
  }
  std::erase_if(found, [&](const std::string& mark) { return live.contains(mark); });
  return found;
}

// Changes a database in every way that leaves bytes behind, and keeps what it should hold.
class Churn {
 public:
  Churn(Database database, uint64_t seed) : database_(std::move(database)), random_(seed) {}

  const Contents& contents() const { return contents_; }

  void run(int steps) {
    while (steps-- > 0) {
      const uint64_t choice = below(40);
      if (choice == 0) {
        drop_table();
      } else if (choice < 3) {
        bulk_load();
      } else if (choice < 5) {
        lose_a_conflict();
      } else if (choice < 7) {
        database_.checkpoint();
      } else {
        change_rows(choice < 11 ? 400 : 1 + below(20));
      }
    }
  }

 private:
  static constexpr uint64_t key_groups = 300;

  uint64_t below(uint64_t limit) { return random_() % limit; }

  // Keys of one group differ only at the end, so a separator between two of them has the whole mark.
  static std::string key_in(uint64_t group, uint64_t member) {
    return marked(key_mark, group, 4 + group % 9) + static_cast<char>('a' + member);
  }
  std::string any_key() { return key_in(below(key_groups), below(4)); }

  std::string new_value() {
    const uint64_t repeats_max = below(20) == 0 ? 3000 : 30;
    return marked(value_mark, ++numbers_, 1 + below(repeats_max));
  }

  std::string new_name() { return marked(key_mark, key_groups + ++numbers_, 3); }
  std::string any_name() {
    if (contents_.size() < 2) return new_name();
    return std::next(contents_.begin(), static_cast<int>(below(contents_.size())))->first;
  }

  void change_rows(uint64_t count) {
    const std::string name = any_name();
    Rows& rows = contents_[name];
    Transaction transaction = database_.begin();
    const Table table = transaction.create_table(name);
    while (count-- > 0) {
      const std::string key = any_key();
      if (const uint64_t choice = below(200); choice < 140) {
        transaction.put(table, key, rows[key] = new_value());
      } else if (choice < 197) {
        transaction.erase(table, key);
        rows.erase(key);
      } else {
        const uint64_t group = below(key_groups);
        const Range range{key_in(group, 0), key_in(group + below(30), 0)};
        transaction.erase(table, range);
        rows.erase(rows.lower_bound(range.begin), rows.lower_bound(range.end.value()));
      }
    }
    transaction.commit();
  }

  void drop_table() {
    const std::string name = any_name();
    const Table table = database_.table(name);
    database_.update([&](Transaction& transaction) { transaction.drop_table(table); });
    contents_.erase(name);
  }

  void bulk_load() {
    const std::string name = new_name();
    BulkLoader loader = database_.bulk_load(database_.table(name));
    Rows rows;
    for (uint64_t group = 0; group < key_groups; ++group) {
      loader.append(key_in(group, 0), rows[key_in(group, 0)] = new_value());
    }
    contents_[name] = {};
    if (below(2) == 0) return;
    loader.commit();
    contents_[name] = rows;
  }

  // A large transaction is written out before it is known to have lost.
  void lose_a_conflict() {
    const std::string name = any_name();
    const Table table = database_.table(name);
    const std::string contested = any_key();
    Transaction loser = database_.begin();
    (void)loser.get(table, contested);
    for (int count = 0; count < 200; ++count) loser.put(table, any_key(), new_value());
    const std::string value = contents_[name][contested] = new_value();
    database_.update([&](Transaction& transaction) { transaction.put(table, contested, value); });
    EXPECT_THAT([&] { loser.commit(); }, FailsWith(Errc::conflict));
  }

  Database database_;
  std::mt19937_64 random_;
  Contents contents_;
  uint64_t numbers_ = 0;
};

class Erasure : public testing::Test {
 protected:
  Database open() { return Database::open(path_, tiny_options()); }

  void expect_no_remains(const std::string& file, const Contents& contents) {
    EXPECT_THAT(remains_in(file, value_mark, contents), IsEmpty());
    EXPECT_THAT(remains_in(file, key_mark, contents), IsEmpty());
    EXPECT_TRUE(contents_of(file) == contents);
    expect_sound(Database::open(file));
  }

  // Leaves the rows of one table erased and another table dropped, by a transaction whose work is not done.
  Contents erase_and_get_killed(Database database) {
    Contents contents;
    for (uint64_t number = 0; number < 1000; ++number) {
      contents[number % 2 == 0 ? "erased" : "dropped"][key_of(number)] = marked(value_mark, number, 20);
    }
    for (const auto& [name, rows] : contents) put_rows(database, name, rows);
    stop_child_at("txn.published", [&] {
      database.update([&](Transaction& transaction) {
        transaction.erase(transaction.create_table("erased"), Range{key_of(100)});
        put_all(transaction, transaction.create_table("erased"), numbered_rows(50, 2000));
        transaction.drop_table(transaction.create_table("dropped"));
      });
    })->kill();
    wait_for_commit(database, database.stats().ordered, {});
    return contents_of(database.snapshot());
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string copy_ = dir_.file("copy.db");
};

class RandomErasure : public Erasure, public testing::WithParamInterface<int> {};

TEST_P(RandomErasure, NoValueOrKeyReachesALaterBackupOrIncrement) {
  Database database = open();
  Churn churn(database, GetParam());
  Database reader = Database::open(path_, {.read_only = true});
  std::vector<fs::path> chain;
  BackupInfo last;
  for (int round = 0; round < 4; ++round) {
    churn.run(40);
    chain.emplace_back(dir_.file(std::to_string(round)));
    last = backup(round % 2 == 0 ? reader : database, chain.back(),
                  {.since = last.next_since, .pace = full_speed});
    EXPECT_THAT(remains_in(chain.back(), value_mark, churn.contents()), IsEmpty()) << round;
    EXPECT_THAT(remains_in(chain.back(), key_mark, churn.contents()), IsEmpty()) << round;
  }
  restore(chain, copy_);
  EXPECT_TRUE(contents_of(copy_) == churn.contents());
  expect_sound(Database::open(copy_));
}

TEST_P(RandomErasure, NoValueOrKeyOutlastsCompaction) {
  Contents contents;
  {
    Database database = open();
    Churn churn(database, GetParam());
    churn.run(150);
    contents = churn.contents();
    database.checkpoint();
    ASSERT_THAT(remains_in(path_, value_mark, contents), testing::Not(IsEmpty()));
    compact(database, {.shorten_file = GetParam() % 2 == 0, .pace = full_speed});
  }
  expect_no_remains(path_, contents);
}

TEST_P(RandomErasure, NothingIsSalvaged) {
  Contents contents;
  {
    Churn churn(open(), GetParam());
    churn.run(60);
    contents = churn.contents();
  }
  salvage(path_, copy_);
  expect_no_remains(copy_, contents);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomErasure, testing::Range(0, 4));

TEST_F(Erasure, CompactionClearsATableThatIsReshapedBetweenItsCommits) {
  Contents contents;
  std::function<void()> between_commits;
  instrumented::on_step([&](std::string_view step) {
    if (step == "compact.scrubbed_nodes") between_commits();
  });
  {
    Database database = open();
    Churn churn(database, 1);
    churn.run(100);
    // Rows with no mark come and go among the others, which splits, shares and merges the nodes.
    std::mt19937_64 random(1);
    between_commits = [&] {
      for (const auto& [name, rows] : churn.contents()) {
        if (rows.empty()) continue;
        const std::string key = std::next(rows.begin(), static_cast<int>(random() % rows.size()))->first;
        Rows passing;
        for (uint64_t number = 0; number < 12; ++number)
          passing[key + key_of(number)] = std::string(150, '.');
        put_rows(database, name, passing);
        database.update([&, &table = name](Transaction& transaction) {
          for (const auto& row : passing) transaction.erase(transaction.create_table(table), row.first);
        });
      }
    };
    compact(database, {.pace = full_speed});
    contents = churn.contents();
  }
  instrumented::on_step({});
  expect_no_remains(path_, contents);
}

TEST_F(Erasure, CompactionClearsBlocksThatSweepsMergeBetweenItsCheckpointSteps) {
  Contents contents;
  {
    Database database = open();
    Churn churn(database, 2);
    churn.run(100);
    // Rows among the others, which are changed in place and so leave nothing behind.
    uint64_t sweeps = 0;
    const auto change_some = [&](uint64_t one_in) {
      for (const auto& [name, rows] : churn.contents()) {
        Rows some;
        for (uint64_t index = sweeps; const auto& row : rows) {
          if (index++ % one_in == 0) some[row.first + '+'] = key_of(sweeps);
        }
        put_rows(database, name, some);
      }
      database.checkpoint();
      ++sweeps;
    };
    change_some(1);
    instrumented::on_step([&](std::string_view step) {
      if (step == "compact.listed_groups") change_some(29);
    });
    compact(database, {.pace = full_speed});
    instrumented::on_step({});
    EXPECT_GT(sweeps, 3U);
    contents = contents_of(database.snapshot());
  }
  expect_no_remains(path_, contents);
}

TEST_F(Erasure, AValueThatLooksLikeANodeIsLeftAsItIs) {
  {
    Database database = open();
    put_rows(database, "inner", {{"kept", "row"}, {"gone", marked(value_mark, 1, 20)}});
    database.update(
        [](Transaction& transaction) { transaction.erase(transaction.create_table("inner"), "gone"); });
  }
  constexpr size_t page_bytes = Geometry::tiny().page_bytes;
  constexpr size_t page_header_bytes = 24;
  const std::string file = read_file(path_);
  const size_t leaf = file.find(marked(value_mark, 1, 20)) / page_bytes * page_bytes;
  Database database = open();
  put_rows(database, "outer",
           {{"node", file.substr(leaf + page_header_bytes, page_bytes - page_header_bytes)}});
  const Contents contents = contents_of(database.snapshot());

  backup(database, dir_.file("full"));
  restore({dir_.file("full")}, copy_);
  compact(database);
  EXPECT_TRUE(contents_of(copy_) == contents);
  EXPECT_TRUE(contents_of(database.snapshot()) == contents);
}

TEST_F(Erasure, AnIncrementStoresNoPageJustForItsRemains) {
  Database database = open();
  Churn(database, 1).run(40);
  const BackupInfo full = backup(database, dir_.file("full"));
  EXPECT_EQ(backup(database, dir_.file("next"), {.since = full.next_since}).pages, 0U);
}

TEST_F(Erasure, ABackupLacksWhatAKilledCommitterHadErased) {
  Database database = open();
  const Contents contents = erase_and_get_killed(database);
  backup(database, dir_.file("full"));
  EXPECT_THAT(remains_in(dir_.file("full"), value_mark, contents), IsEmpty());
}

TEST_F(Erasure, ABackupThroughAReadOnlyHandleLacksWhatAKilledCommitterHadErased) {
  const Contents contents = erase_and_get_killed(open());
  Database reader = Database::open(path_, {.read_only = true});
  backup(reader, dir_.file("full"));
  EXPECT_THAT(remains_in(dir_.file("full"), value_mark, contents), IsEmpty());
}

// Keys from few letters, with long shared starts, so that branches have prefixes and are full. A restore
// refuses an increment that takes a branch for unchanged when its copy has changed.
TEST_F(Erasure, ReplacedSeparatorsDivideTheSameRowsInEveryIncrement) {
  Database database = open();
  std::mt19937_64 random(1);
  std::vector<std::string> keys;
  for (int count = 0; count < 6000; ++count) {
    std::string& key = keys.emplace_back(30, static_cast<char>(count / 40));
    for (uint64_t letters = 1 + random() % 9; letters > 0; --letters) key += "\0a\xFF"[random() % 3];
  }
  std::ranges::sort(keys);
  std::vector<fs::path> chain;
  BackupInfo last;
  for (int round = 0; round < 7; ++round) {
    database.update([&](Transaction& transaction) {
      const Table table = transaction.create_table("t");
      for (const std::string& key : keys) {
        if (round > 0 && random() % (round % 2 == 0 ? 200 : 8) != 0) continue;
        round % 4 == 0 ? transaction.put(table, key, std::string(60, 'v')) : transaction.erase(table, key);
      }
    });
    chain.emplace_back(dir_.file(std::to_string(round)));
    last = backup(database, chain.back(), {.since = last.next_since, .pace = full_speed});
    restore(chain, copy_);
    EXPECT_TRUE(contents_of(copy_) == contents_of(database.snapshot()));
    expect_sound(Database::open(copy_, {.read_only = true}));
  }
}

TEST_F(Erasure, ASeparatorIsReplacedEvenIfNoKeyAboveItHasItsBranchsPrefix) {
  int replaced_from_below = 0;
  instrumented::on_step([&](std::string_view step) {
    if (step == "backup.separator_from_below") ++replaced_from_below;
  });
  const ScopeExit unhook([]() noexcept { instrumented::on_step({}); });  // once no thread is left to call it
  Database database = open();
  Rows rows{{"z", "last"}};
  for (uint64_t number = 0; number < 40; ++number)
    rows["a long prefix " + marked(key_mark, number, 1)] = std::string(60, 'v');
  put_rows(database, "t", rows);
  while (rows.size() > 20) {
    const std::string key = rows.extract(std::prev(rows.end(), 2)).key();
    database.update([&](Transaction& transaction) { transaction.erase(transaction.create_table("t"), key); });
    backup(database, dir_.file("full"));
    restore({dir_.file("full")}, copy_);
    expect_no_remains(copy_, {{"t", rows}});
    fs::remove(copy_);
  }
  EXPECT_GT(replaced_from_below, 0);
}

TEST_F(Erasure, SalvageLeavesOutWhatAKilledCommitterHadErased) {
  const Contents contents = erase_and_get_killed(open());
  salvage(path_, copy_);
  expect_no_remains(copy_, contents);
}

TEST_F(Erasure, CompactionClearsWhatAKilledCommitterHadErased) {
  const Contents contents = erase_and_get_killed(open());
  {
    Database database = open();
    compact(database, {.pace = full_speed});
  }
  expect_no_remains(path_, contents);
}

}  // namespace
}  // namespace wharf::test
