// A dead committer's layers are drained one chunk at a time, between small commits. After each chunk, all who look on are
// compared with a model.
#include "api/state.h"
#include "operations/fixture.h"
#include "support/random.h"
#include "txn/large/drain.h"

namespace wharf::test {
namespace {

class DrainByChunks : public Api, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t key_count = 3000;

  // Small pages make deep trees, and these segments let a chunk take enough leaves for a graft.
  DrainByChunks() : Api({.geometry = {.page_bytes = 512, .segment_bytes = 128 << 10}}) {}

  Handle& handle() { return Database::State::engine_behind(db()).handle(); }
  std::string any_value() { return random_.bytes(random_.below(random_.below(100) == 0 ? 3000 : 40)); }

  // Commits in a child that dies at that step, before it can drain anything.
  void commit_and_die(const std::string& step, const std::function<void(Transaction&)>& body) {
    stopped_at(step, [&] { db().update(body); })->kill();
  }

  // It replaces a stretch of the table, with a cursor or blindly, and may leave a few of the old rows.
  void publish_layer() {
    const uint64_t begin = random_.below(600), end = key_count - random_.below(600);
    const bool uses_cursor = random_.below(2) == 0;
    Rows written;
    for (uint64_t number = begin; number < end; ++number) {
      if (random_.below(400) != 0) written[key_of(number)] = any_value();
    }
    commit_and_die("txn.published", [&](Transaction& transaction) {
      Cursor cursor = transaction.scan(table_, {key_of(begin), key_of(end)});
      for (bool on_row = uses_cursor && cursor.first(); on_row; on_row = cursor.next())
        transaction.erase(table_, cursor.key());
      put_all(transaction, table_, written);
    });
    if (uses_cursor) model_.erase(model_.lower_bound(key_of(begin)), model_.lower_bound(key_of(end)));
    written.merge(model_);
    model_ = std::move(written);
  }

  void step() {
    const std::string key = key_of(random_.below(key_count)) + (random_.below(3) == 0 ? "x" : "");
    Transaction getter = db().begin(), scanner = db().begin();
    std::ignore = getter.get(table_, key);
    rows_of(scanner, table_, {key.substr(0, key.size() - 2), key + 'z'});
    Snapshot old = db().snapshot();
    const Rows before = model_;
    if (random_.below(2) == 0) drain_a_chunk();

    const std::string value = any_value() + "new";
    const bool erases = model_.erase(key) != 0;
    if (!erases) model_[key] = value;
    commit_and_die("commit.after_order", [&](Transaction& transaction) {
      erases ? transaction.erase(table_, key) : transaction.put(table_, key, value);
    });
    changes_.emplace_back(key, old.position());
    drain_a_chunk();
    handle().checkpoint(handle().deadline());

    for (const auto& [changed, since] : changes_)
      ASSERT_TRUE(wait_for_change(db(), table_, {changed, changed + '\0'}, since, {})) << changed;
    ASSERT_TRUE(rows_of(old, table_) == before);
    ASSERT_TRUE(rows() == model_);
    for (Transaction* transaction : {&getter, &scanner}) {
      transaction->put(table_, "never", "");
      ASSERT_THAT([&] { transaction->commit(); }, FailsWith(Errc::conflict)) << key;
    }
    expect_sound(db());
    if (random_.below(10) == 0) back_up_and_restore();
  }

  void drain_a_chunk() {
    txn::Chunker chunker(handle());
    has_layers_ = txn::Drain().chunk(*handle().lane(), chunker);
  }

  void back_up_and_restore() {
    backups_.emplace_back(elsewhere_.file(key_of(backups_.size())));
    since_ = backup(db(), backups_.back(), {.since = since_, .pace = full_speed}).next_since;
    restore(backups_, elsewhere_.file(), {.replace = true});
    ASSERT_TRUE(contents_of(elsewhere_.file()).at("main") == model_);
    expect_sound(Database::open(elsewhere_.file()));
  }

  Random random_{GetParam()};
  Rows model_ = numbered_rows(key_count / 2 + GetParam() % 3 * 700, 30);
  std::vector<std::pair<std::string, Position>> changes_;
  bool has_layers_ = false;
  TempDir elsewhere_;
  std::vector<fs::path> backups_;
  uint64_t since_ = 0;
};

TEST_P(DrainByChunks, MisleadsNoSnapshotTransactionWatcherOrBackup) {
  instrumented::always_choose("backup.commits_no_cleanup");
  load(model_);
  for (int round = 0; round < 3; ++round) {
    for (uint64_t layers = 1 + random_.below(2); layers > 0; --layers) publish_layer();
    do {
      ASSERT_NO_FATAL_FAILURE(step());
    } while (has_layers_);
    changes_.clear();
    back_up_and_restore();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrainByChunks, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace wharf::test
