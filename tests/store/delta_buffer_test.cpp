// Sparse changes, which wait in delta buffers.
#include <filesystem>
#include <fstream>

#include "api/fixture.h"
#include "base/scope_exit.h"
#include "files/file_header.h"
#include "shared/state/wide_area.h"
#include "store/root.h"
#include "support/random.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Two delta buffers, of 64 zones each.
class DeltaBuffersInUse : public Api {
 protected:
  static constexpr uint64_t row_count = 30'000;

  static Options with_long_window() {
    Options options = tiny_options();
    options.geometry.checkpoint_bytes = 4 << 20;
    return options;
  }

  DeltaBuffersInUse() : Api(with_long_window()) {
    BulkLoader loader = db().bulk_load(table_);
    for (const auto& [key, value] : model_) loader.append(key, value);
    std::move(loader).commit();
    db().checkpoint();
  }

  void change_and_checkpoint(int count) {
    change_rows(count);
    db().checkpoint();
  }

  Ticket change_row(const std::string& key) {
    model_[key].replace(40, 8, patterned(8, random_.next()));
    return db().update_deferred([&](Transaction& transaction) { transaction.put(table_, key, model_[key]); });
  }

  void change_rows(int count) {
    Ticket last;
    for (int change = 0; change < count; ++change) last = change_row(key_of(random_.below(row_count)));
    db().wait(last);
  }

  // How many slots of delta runs a handle with nothing cached reads for `work`.
  int slots_read_by(const std::function<void(Snapshot&)>& work) {
    static thread_local int slots;
    Database cold = Database::open(path(), options_);
    Snapshot snapshot = cold.snapshot();
    slots = 0;
    instrumented::on_step([](std::string_view step) { slots += step == "stored.reads_delta_run" ? 1 : 0; });
    work(snapshot);
    return slots;
  }

  // These two look at a copy of the file as a close leaves it.
  std::string closed_copy() {
    reopen();
    std::string copy = concat(path(), "-copy", ++copies_);
    std::filesystem::copy_file(path(), copy);
    return copy;
  }
  Root root_of(const platform::File& file) const {
    return read_root(file, grid_, read_file_header(file).value().closed.root).value();
  }
  static platform::File open_file(const std::string& name) {
    return platform::File::open(name, platform::Access::write).value();
  }

  // The first delta buffer's metadata block, and the first block of each of its delta runs that has changes.
  std::vector<Copies> delta_buffer_blocks(const std::string& name) const {
    const platform::File file = open_file(name);
    const MetadataRef ref = LeafFinder(file, grid_).find(root_of(file).delta_buffers, 0);
    DeltaBuffer delta_buffer;
    EXPECT_EQ(read_delta_buffer_leaf(file, grid_, ref, delta_buffer), SoundCopy::first);
    std::vector<Copies> blocks{ref.copies};
    for (const DeltaRun& delta_run : delta_buffer) {
      if (!delta_run.is_mirror()) blocks.push_back(delta_run.copies);
    }
    return blocks;
  }
  void zero(const std::string& name, uint32_t block) const {
    open_file(name).write(grid_.offset_of_block(block), std::string(grid_.page_bytes, '\0'));
  }
  Rows rows_in(Database& database) const {
    Snapshot snapshot = database.snapshot();
    return rows_of(snapshot, table_);
  }

  const Grid grid_{options_.geometry.page_bytes, options_.geometry.segment_bytes};
  Rows model_ = numbered_rows(row_count, 400);
  Random random_{5};
  int copies_ = 0;
};

uint64_t bytes_written_by_thread() {
  std::ifstream counts("/proc/thread-self/io");
  std::string name;
  uint64_t count = 0;
  while (counts >> name >> count && name != "wchar:") continue;
  return count;
}

TEST_F(DeltaBuffersInUse, ScatteredChangesCostLessThanABlockEach) {
  constexpr int sweeps = 10;
  constexpr int changes = 100;
  uint64_t written = 0;
  // Or a thread that is held up would end its steps early, and each step writes a root and its metadata.
  instrumented::always_choose("sweep.forgets_time");
  const ScopeExit undo([]() noexcept { instrumented::always_choose(nullptr); });
  // A thread zeroes the log's next segment for itself if the filler is late.
  static thread_local uint64_t zeros = 0;
  instrumented::on_step([](std::string_view step) {
    thread_local std::optional<uint64_t> before;
    if (!before && (step == "segments.before_fill" || step == "segments.fills_directly"))
      before = bytes_written_by_thread();
    if (before && step == "segments.filled") zeros += bytes_written_by_thread() - *std::exchange(before, {});
  });
  for (int sweep = 0; sweep < sweeps; ++sweep) {
    change_rows(changes);  // which thread writes how much of the log depends on timing
    const uint64_t before = bytes_written_by_thread() - zeros;
    db().checkpoint();
    written += bytes_written_by_thread() - zeros - before;
  }
  EXPECT_GT(written, 0U);
  EXPECT_LT(written, sweeps * changes * grid_.page_bytes * 5 / 4);  // with their own records in the log
  EXPECT_TRUE(rows() == model_);
}

// The log has a page whole after a chain of changes.
TEST_F(DeltaBuffersInUse, AHotRowsChangesGoThereToo) {
  const std::string hot = key_of(row_count / 2);
  const auto zones_buffered = [&](int changes) {
    static std::atomic<int> zones;
    for (uint64_t row = 0; row < row_count; row += row_count / 20) change_row(key_of(row));
    for (int change = 0; change < changes; ++change) change_row(hot);
    zones = 0;
    instrumented::on_step([](std::string_view step) { zones += step == "sweep.uses_delta_buffer" ? 1 : 0; });
    db().checkpoint();
    return zones.load();
  };
  const int with_none_hot = zones_buffered(0);
  EXPECT_GE(with_none_hot, 15);
  EXPECT_EQ(zones_buffered(100), with_none_hot);
  reopen();
  EXPECT_TRUE(rows() == model_);
}

TEST_F(DeltaBuffersInUse, AScanReadsEachSlotOnceForItsGroup) {
  change_and_checkpoint(100);
  const int slots =
      slots_read_by([&](Snapshot& snapshot) { EXPECT_TRUE(rows_of(snapshot, table_) == model_); });
  EXPECT_GT(slots, 20);
  EXPECT_LT(slots, 200);  // a branch comes between two leaves now and then
}

TEST_F(DeltaBuffersInUse, PageMasksSpareTheReadsForUnchangedPages) {
  const auto slots_for_gets = [&] {
    for (int sweep = 0; sweep < 3; ++sweep) change_and_checkpoint(100);
    return slots_read_by([&](Snapshot& snapshot) {
      for (uint64_t get = 0; get < row_count; ++get) {
        const std::string key = key_of(get * 7919 % row_count);
        ASSERT_EQ(snapshot.get(table_, key), model_.at(key));
      }
    });
  };
  const int without = slots_for_gets();
  compact(db(), {.pace = {.bytes_per_second = 0}});  // which empties the delta buffers
  instrumented::always_choose("hot_pages.widens_early");
  for (uint64_t steps = 0; steps < WideAreaState::steps_max; steps += WideAreaState::steps_min)
    (void)Database::open(path(), options_);
  instrumented::always_choose(nullptr);
  EXPECT_LT(slots_for_gets(), without / 2);
}

TEST_F(DeltaBuffersInUse, RowsAndSnapshotsSurviveMergesAndEmptying) {
  static std::atomic<int> merges, spent;
  instrumented::on_step([](std::string_view step) {
    merges += step == "sweep.merges_delta_runs" ? 1 : 0;
    spent += step == "delta_buffer.delta_run_is_spent" ? 1 : 0;
  });
  std::vector<std::pair<Snapshot, Rows>> held;
  for (int sweep = 0; sweep < 60; ++sweep) {
    if (sweep % 25 == 3) held.emplace_back(db().snapshot(), model_);
    change_and_checkpoint(100);
  }
  EXPECT_GT(merges, 10);
  EXPECT_GT(spent, 4);
  for (auto& [snapshot, expected] : held) EXPECT_TRUE(rows_of(snapshot, table_) == expected);
  held.clear();
  reopen();
  EXPECT_TRUE(rows() == model_);
}

TEST_F(DeltaBuffersInUse, CompactionEmptiesThemOfChanges) {
  const auto newest_change = [&] {
    return root_of(open_file(closed_copy())).delta_buffers.metadata_block.most;
  };
  EXPECT_EQ(newest_change(), 0);
  change_and_checkpoint(40);
  EXPECT_GT(newest_change(), 0);
  EXPECT_EQ(root_of(open_file(closed_copy())).features,
            delta_buffers_feature | mirror_serials_feature | nonces_feature);
  compact(db(), {.pace = {.bytes_per_second = 0}});
  EXPECT_EQ(newest_change(), 0);
  EXPECT_TRUE(rows() == model_);
}

TEST_F(DeltaBuffersInUse, AnIncrementHasTheirPages) {
  const std::string full = path() + "-full", increment = path() + "-increment",
                    restored = path() + "-restored";
  const BackupInfo base = backup(db(), full, {.pace = {.bytes_per_second = 0}});
  for (int sweep = 0; sweep < 3; ++sweep) change_and_checkpoint(40);
  backup(db(), increment, {.since = base.next_since});
  restore({full, increment}, restored);
  Database database = Database::open(restored, options_);
  EXPECT_TRUE(rows_in(database) == model_);
}

TEST_F(DeltaBuffersInUse, DamageToOneCopyLosesNothingAndIsReported) {
  for (const int count : {100, 60}) change_and_checkpoint(count);
  const std::string name = closed_copy();
  const std::vector<Copies> blocks = delta_buffer_blocks(name);
  ASSERT_GE(blocks.size(), 3);  // a checkpoint that is slow takes more steps, and each writes a delta run
  zero(name, blocks[0].first);
  zero(name, blocks[1].first);
  zero(name, blocks[2].second);
  Database database = Database::open(name, options_);
  EXPECT_TRUE(rows_in(database) == model_);
  const CheckReport report = check(database, {.bytes_per_second = 0});
  ASSERT_EQ(report.damage.size(), 1);
  EXPECT_THAT(report.damage[0].cause, HasSubstr("as are 2 more such blocks. The other copy is sound"));
  compact(database, {.pace = {.bytes_per_second = 0}});
  EXPECT_THAT(check(database, {.bytes_per_second = 0}).damage, IsEmpty());
  EXPECT_TRUE(rows_in(database) == model_);
}

// Of the delta buffer's metadata block, or of its delta run.
class DeltaBufferDamage : public DeltaBuffersInUse, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, DeltaBufferDamage, testing::Values(0, 1));

TEST_P(DeltaBufferDamage, InBothCopiesServesNoOldRowAndStopsNoCheckpoint) {
  const Rows before = model_;
  change_and_checkpoint(60);
  const std::string name = closed_copy();
  const Copies delta_run = delta_buffer_blocks(name).at(GetParam());
  std::string block(grid_.page_bytes, '\0');
  open_file(name).read(grid_.offset_of_block(delta_run.first), block);
  {
    Database database = Database::open(name, options_);
    for (int change = 0; change < 100; ++change) {
      const std::string key = key_of(change * 250);
      std::ignore = database.update_deferred([&](Transaction& transaction) {
        transaction.put(table_, key, model_[key].replace(0, 8, patterned(8, change)));
      });
    }
    for (const uint32_t copy : {delta_run.first, delta_run.second}) zero(name, copy);
    database.checkpoint();
    int refused = 0;
    for (const auto& row : model_) {
      if (row.second == before.at(row.first)) continue;
      refused += works([&] { EXPECT_EQ(database.snapshot().get(table_, row.first), row.second); }) ? 0 : 1;
    }
    EXPECT_GT(refused, 10);
    database.update(
        [](Transaction& transaction) { transaction.put(transaction.create_table("other"), "key", "value"); });
    for (int sweep = 0; sweep < 12; ++sweep) {
      for (int change = 0; change < 100; ++change) {
        const std::string key = key_of(random_.below(row_count));
        const std::string value = std::string(model_[key]).replace(40, 8, patterned(8, random_.next()));
        const auto put_row = [&](Transaction& transaction) { transaction.put(table_, key, value); };
        if (works([&] { std::ignore = database.update_deferred(put_row); })) model_[key] = value;
      }
      database.checkpoint();
    }
  }
  EXPECT_THAT(salvage(name, name + "-salvaged").losses, testing::Not(IsEmpty()));

  open_file(name).write(grid_.offset_of_block(delta_run.second), block);
  Database database = Database::open(name, options_);
  EXPECT_TRUE(rows_in(database) == model_);
}

// Whether the leaf lists changes too.
class LeafWithMirrors : public DeltaBuffersInUse, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, LeafWithMirrors, testing::Bool());

TEST_P(LeafWithMirrors, ThatComesBackAfterACheckpointBringsNoOldCatalogue) {
  if (GetParam()) change_and_checkpoint(12);
  const std::string name = closed_copy();
  const Copies leaf = delta_buffer_blocks(name).front();
  std::string block(grid_.page_bytes, '\0');
  open_file(name).read(grid_.offset_of_block(leaf.first), block);
  for (const uint32_t copy : {leaf.first, leaf.second}) zero(name, copy);
  Database::open(name, options_).update([](Transaction& transaction) {
    transaction.put(transaction.create_table("other"), "key", "value");
  });
  for (const uint32_t copy : {leaf.first, leaf.second})
    open_file(name).write(grid_.offset_of_block(copy), block);

  for (int session = 0; session < 3; ++session) {
    Database database = Database::open(name, options_);
    EXPECT_TRUE(database.snapshot().find_table("other"));
    EXPECT_THAT(check(database, {.bytes_per_second = 0}).damage, IsEmpty());
    database.update([&](Transaction& transaction) { transaction.add(table_, "sessions", 1); });
  }
}

// Of the delta buffers' metadata block, or else of the second delta buffer's second leaf.
class DeltaBufferLoss : public DeltaBuffersInUse, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, DeltaBufferLoss, testing::Bool());

TEST_P(DeltaBufferLoss, ServesNoOldRowAndStopsNoCheckpoint) {
  const bool loses_index = GetParam();
  change_and_checkpoint(100);
  const std::string name = closed_copy();
  const auto leaf = [&](uint64_t number) {
    const platform::File file = open_file(name);
    return LeafFinder(file, grid_).find(root_of(file).delta_buffers, number).copies;
  };
  const auto change_and_lose = [&](Copies metadata_block, const std::function<void()>& then) {
    ASSERT_NE(metadata_block.first, 0);
    Database database = Database::open(name, options_);
    for (int change = 0; change < 100; ++change) {
      const std::string key = key_of(change * 300);
      database.update([&](Transaction& transaction) {
        transaction.put(table_, key, model_[key].replace(0, 8, patterned(8, random_.next())));
      });
    }
    std::string block(grid_.page_bytes, '\0');
    open_file(name).read(grid_.offset_of_block(metadata_block.first), block);
    for (const uint32_t copy : {metadata_block.first, metadata_block.second}) zero(name, copy);
    database.checkpoint();
    database.close();
    if (!then) return;
    open_file(name).write(grid_.offset_of_block(metadata_block.first), block);
    then();
  };
  if (loses_index) {
    change_and_lose(root_of(open_file(name)).delta_buffers.metadata_block.copies, {});
  } else {  // which is used only while the first is damaged
    change_and_lose(leaf(2), [&] { change_and_lose(leaf(3), {}); });
  }

  works([&] {
    Database database = Database::open(name, options_);
    for (uint64_t row = 0; row < row_count; row += 300)
      works([&] { EXPECT_EQ(database.snapshot().get(table_, key_of(row)), model_[key_of(row)]); });
  });
  EXPECT_THAT(salvage(name, name + "-salvaged").losses, testing::Not(IsEmpty()));
  if (loses_index) return;
  Database database = Database::open(name, options_);
  const Rows more = numbered_rows(2000, 400);
  const Table other = database.table("other");
  database.update([&](Transaction& transaction) { put_all(transaction, other, more); });
  database.checkpoint();
  Snapshot snapshot = database.snapshot();
  EXPECT_TRUE(rows_of(snapshot, other) == more);
}

TEST_F(DeltaBuffersInUse, SalvageReadsThemAndSaysWhenItCannot) {
  change_and_checkpoint(60);
  const std::string name = closed_copy();
  EXPECT_THAT(salvage(name, name + "-whole").losses, IsEmpty());
  Database whole = Database::open(name + "-whole", options_);
  Snapshot snapshot = whole.snapshot();
  EXPECT_TRUE(rows_of(snapshot, snapshot.find_table("main").value()) == model_);

  const Copies metadata_block = delta_buffer_blocks(name).front();
  for (const uint32_t copy : {metadata_block.first, metadata_block.second}) zero(name, copy);
  const SalvageReport report = salvage(name, name + "-stale");
  EXPECT_THAT(report.losses, testing::Not(IsEmpty()));
  EXPECT_EQ(report.rows, row_count);
}

}  // namespace
}  // namespace wharf::test
