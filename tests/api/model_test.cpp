// Random transactions, checked call by call against ordered maps.
#include <random>

#include "api/fixture.h"

namespace wharf::test {
namespace {

using Model = std::map<std::string, Rows>;  // by table name

// Makes random calls on one transaction. With the same seed and the same contents, it makes the same ones.
class Driver {
 public:
  Driver(uint64_t seed, Model start) : model(std::move(start)), random_(seed) {}

  void run(Transaction& transaction) {
    for (uint64_t steps = 1 + below(below(4) == 0 ? 40 : 5); steps > 0; --steps) step(transaction);
  }

  Model model;
  std::vector<std::string> seen;  // the result of every read

 private:
  uint64_t below(uint64_t limit) { return random_() % limit; }
  std::string any_key() {
    const uint64_t number = below(3000);
    return number == 0 ? "" : key_of(number) + std::string(number % 97 == 0 ? 400 : 0, 'x');
  }
  std::string any_value() {
    const uint64_t kind = below(100);
    return patterned(kind < 20 ? 8 : below(kind < 95 ? 150 : kind < 99 ? 5000 : 60'000), random_());
  }
  Range any_range(uint64_t width) {
    const uint64_t from = below(3000);
    Range range{key_of(from), key_of(from + below(width))};
    if (below(12) == 0) range.begin.clear();
    if (below(12) == 0) range.end.reset();
    return range;
  }

  void step(Transaction& transaction) {
    const std::string name(1, static_cast<char>('a' + below(3)));
    const Table table = transaction.create_table(name);
    seen.emplace_back(model.contains(name) ? "found" : "created");
    Rows& rows = model[name];
    const uint64_t choice = below(100);
    if (choice < 55) {
      write(transaction, table, rows);
    } else if (choice < 70) {
      const std::string key = any_key();
      const auto value = transaction.get(table, key);
      EXPECT_EQ(value, rows.contains(key) ? std::optional(rows[key]) : std::nullopt);
      seen.push_back(value.value_or("absent"));
    } else if (choice < 88) {
      walk(transaction, table, rows);
    } else if (choice < 94) {
      savepoints_.emplace_back(transaction.savepoint(), model);
    } else if (choice < 99) {
      if (savepoints_.empty()) return;
      savepoints_.resize(1 + below(savepoints_.size()));
      transaction.rollback_to(savepoints_.back().first);
      model = savepoints_.back().second;
    } else {
      transaction.drop_table(table);
      model.erase(name);
    }
  }

  void write(Transaction& transaction, Table table, Rows& rows) {
    const uint64_t choice = below(100);
    const std::string key = any_key();
    if (choice < 60) {
      for (uint64_t count = choice < 5 ? below(600) : 1; count > 0; --count) {
        const std::string target = any_key();
        transaction.put(table, target, rows[target] = any_value());
      }
    } else if (choice < 78) {
      transaction.erase(table, key);
      rows.erase(key);
    } else if (choice < 92) {
      // Counters have keys that no put uses.
      const std::string target = key_of(below(30) * 100) + "+";
      const auto amount = static_cast<int64_t>(below(100)) - 50;
      transaction.add(table, target, amount);
      int64_t old = 0;
      rows[target].copy(reinterpret_cast<char*>(&old), sizeof old);
      rows[target] = counter(old + amount);
    } else {
      const Range range = any_range(400);
      transaction.erase(table, range);
      std::erase_if(rows, [&](const auto& row) { return holds(range, row.first); });
    }
  }

  static bool holds(const Range& range, const std::string& key) {
    return key >= range.begin && (!range.end || key < *range.end);
  }

  void walk(Transaction& transaction, Table table, Rows& rows) {
    const Range range = any_range(600);
    Cursor cursor = transaction.scan(table, range);
    const auto at_or_after = [&](const std::string& key) {
      return rows.lower_bound(std::max(key, range.begin));
    };
    const auto before = [&](const std::string& key) {
      const auto row = rows.lower_bound(std::min(key, range.end.value_or(key)));
      return row == rows.begin() ? rows.end() : std::prev(row);
    };

    std::optional<std::string> at;
    bool forward = below(2) == 0;
    for (uint64_t moves = below(below(3) == 0 ? 150 : 6); moves > 0; --moves) {
      if (below(40) == 0) write(transaction, table, rows);
      if (below(25) == 0) forward = !forward;
      Rows::iterator expected;
      bool on_row = false;
      if (at && below(40) != 0) {
        on_row = forward ? cursor.next() : cursor.previous();
        expected = forward ? at_or_after(*at + '\0') : before(*at);
      } else if (const std::string key = any_key(); below(2) == 0) {
        on_row = forward ? cursor.seek(key) : cursor.seek_before(key);
        expected = forward ? at_or_after(key) : before(key);
      } else {
        on_row = forward ? cursor.first() : cursor.last();
        expected = forward ? at_or_after("") : before("\xff");
      }
      ASSERT_EQ(on_row, expected != rows.end() && holds(range, expected->first));
      at = on_row ? std::optional(expected->first) : std::nullopt;
      seen.push_back(on_row ? expected->first + expected->second : "no row");
      ASSERT_TRUE(!on_row || (cursor.key() == expected->first && cursor.value() == expected->second));
    }
  }

  std::mt19937_64 random_;
  std::vector<std::pair<Savepoint, Model>> savepoints_;
};

Model contents(Snapshot snapshot) {
  Model model;
  for (const std::string& name : snapshot.table_names()) {
    model[name] = rows_of(snapshot, snapshot.find_table(name).value_or(Table{}));
  }
  return model;
}

struct Setting {
  bool tiny;
  uint32_t unusual_one_in;  // forces layers, and leaves them undrained
  uint64_t seed;

  friend std::ostream& operator<<(std::ostream& out, const Setting& setting) { return out << setting.seed; }
};

class AgainstAMap : public Api, public testing::WithParamInterface<Setting> {
 protected:
  AgainstAMap() : Api(GetParam().tiny ? tiny_options() : Options{}), random_(GetParam().seed) {
    instrumented::take_unusual_paths(GetParam().unusual_one_in);
  }

  void commit_one() {
    Driver driver(random_(), model_);
    Transaction transaction = random_() % 10 == 0 ? db().begin_exclusive() : db().begin();
    driver.run(transaction);
    if (random_() % 10 == 0) return;
    transaction.commit();
    model_ = driver.model;
  }

  // Runs a transaction across other commits. If it commits, running it after them must give the same.
  bool commit_one_across_others() {
    const uint64_t seed = random_();
    Driver early(seed, model_);
    Transaction transaction = db().begin();
    early.run(transaction);
    for (uint64_t others = 1 + random_() % 2; others > 0; --others) commit_one();

    Driver late(seed, model_);
    Transaction rehearsal = db().begin();
    late.run(rehearsal);
    const Position began_at = transaction.position();
    try {
      if (transaction.commit() == began_at) return false;
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::conflict);
      return false;
    }
    EXPECT_TRUE(early.seen == late.seen);
    model_ = late.model;
    return true;
  }

  std::mt19937_64 random_;
  Model model_{{"main", {}}};
};

TEST_P(AgainstAMap, EveryCallAndEveryCommitAgrees) {
  int interleaved_commits = 0;
  for (int round = 1; round <= 8 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    Snapshot old_snapshot = db().snapshot();
    const Model old_model = model_;
    for (int i = 0; i < 20 && !HasFailure(); ++i) interleaved_commits += commit_one_across_others() ? 1 : 0;
    ASSERT_TRUE(contents(std::move(old_snapshot)) == old_model);
    hidden_trees();
    if (round % 3 == 0) reopen();
    ASSERT_TRUE(contents(db().snapshot()) == model_);
  }
  EXPECT_GT(interleaved_commits, 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AgainstAMap,
                         testing::Values(Setting{false, 0, 1}, Setting{false, 3, 2}, Setting{true, 0, 3},
                                         Setting{true, 2, 4}, Setting{true, 3, 5}, Setting{true, 8, 6}));

}  // namespace
}  // namespace wharf::test
