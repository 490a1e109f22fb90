#include "handle/handle.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "commit/commit_loop.h"
#include "files/quorum_file.h"
#include "log/recovery.h"
#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/error_of.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

using test::error_of;
using Pages = std::map<PageId, std::string>;

Options tiny_options() {
  Options options;
  options.geometry = Geometry::tiny();
  options.log_bytes_max = 1 << 20;
  return options;
}

// Changes a few random pages, in the database and in `model`.
void commit_random(Handle& handle, Pages& model, std::mt19937& random) {
  Pages changed;
  for (uint32_t count = 1 + random() % 6; count > 0; --count) {
    const PageId id = first_user_page + 1 + random() % (random() % 2 == 0 ? 4 : 200);
    std::string body = model.contains(id) ? model[id] : std::string(handle.body_bytes(), 0);
    const size_t size = 1 + random() % (random() % 8 == 0 ? body.size() : 20);
    std::generate_n(&body[random() % (body.size() - size + 1)], size,
                    [&] { return static_cast<char>(random()); });
    changed[id] = body;
  }
  const Handle::LanePtr lane = handle.lane();
  const std::optional<LogPosition> end = order_edits(
      lane->committer(),
      [&](PageEditor& editor) {
        for (const auto& [id, body] : changed) {
          std::ranges::copy(body, model.contains(id) ? editor.edit(id) : editor.create(id));
        }
        return true;
      },
      handle.deadline());
  lane->committer().await_durable(end.value(), handle.deadline());
  for (const auto& [id, body] : changed) model[id] = body;
}

void expect_pages(Lane& lane, const Pages& model) {
  for (const auto& [id, body] : model) {
    ASSERT_TRUE(std::string_view(lane.read(id).body(), body.size()) == body) << "page " << id;
  }
}

void expect_newest_pages(Handle& handle, const Pages& model) {
  const Handle::LanePtr lane = handle.lane();
  lane->pin(Start::durable);
  expect_pages(*lane, model);
}

class HandleTest : public testing::Test {
 protected:
  void commit_many(Handle& handle, int count) {
    for (int index = 0; index < count; ++index) commit_random(handle, model_, random_);
  }

  // Commits in a child that exits without closing.
  void commit_and_crash(int count) {
    test::Child child([&] {
      Handle handle(path_, tiny_options());
      commit_many(handle, count);
      _exit(0);
    });
    ASSERT_TRUE(child.succeeds());
    Handle second_copy(dir_.file("twin.db"), tiny_options());  // the same commits, to bring the model along
    commit_many(second_copy, count);
  }

  // Leaves a log of several segments that no checkpoint has touched. Returns the options for it.
  Options crash_with_long_backlog() {
    Options options = tiny_options();
    options.log_bytes_max = 4 << 20;
    EXPECT_TRUE(test::Child([&] {
                  instrumented::on_step([](std::string_view step) {
                    if (step == "checkpoint.before_write") test::sleep_forever();
                  });
                  Handle handle(path_, options);
                  while (handle.stats().backlog_bytes < options.log_bytes_max / 16) commit_many(handle, 10);
                  _exit(0);
                }).succeeds());
    return options;
  }

  test::TempDir dir_;
  std::string path_ = dir_.file();
  Pages model_;
  std::mt19937 random_{1};
};

// As a power cut may.
void lose_notes(const std::string& path) {
  std::filesystem::remove(path + "-note");
  platform::File::open(path, platform::Access::write).value().write(log_note_offset, std::array<char, 16>{});
}

TEST_F(HandleTest, SnapshotsKeepTheirPagesAcrossManyResets) {
  Handle writer(path_, tiny_options());
  Handle reader(path_, tiny_options());
  std::vector<std::pair<Handle::LanePtr, Pages>> snapshots;
  for (int round = 0; round < 120; ++round) {
    commit_many(round % 2 == 0 ? writer : reader, static_cast<int>(random_() % 40));
    if (snapshots.size() > 5) snapshots.erase(snapshots.begin() + 1 + static_cast<int>(random_() % 4));
    snapshots.emplace_back(reader.lane(), model_).first->pin(Start::durable);
    if (round % 3 == 0) writer.checkpoint(writer.deadline());
    for (auto& [lane, pages] : snapshots) ASSERT_NO_FATAL_FAILURE(expect_pages(*lane, pages));
  }
  EXPECT_GE(writer.stats().log_resets, 40U);
  EXPECT_LE(writer.stats().log_file_bytes, tiny_options().log_bytes_max);
}

TEST_F(HandleTest, ASnapshotPastTheCapExpiresAndIsNeverWrong) {
  Options options = tiny_options();
  options.retained_bytes_max = 16 << 10;
  Handle handle(path_, options);
  commit_many(handle, 500);
  const Pages old = model_;
  const Handle::LanePtr lane = handle.lane();
  lane->pin(Start::durable);
  commit_many(handle, 1000);
  handle.checkpoint(handle.deadline());
  EXPECT_EQ(error_of([&] { expect_pages(*lane, old); }), Errc::snapshot_expired);
  expect_newest_pages(handle, model_);
}

TEST_F(HandleTest, AfterTheLastCloseTheMainFileAloneIsWhole) {
  for (int round = 0; round < 4; ++round) {
    Handle handle(path_, tiny_options());
    expect_newest_pages(handle, model_);
    commit_many(handle, round % 2 == 0 ? 400 : 1);
  }
  std::filesystem::copy_file(path_, dir_.file("copy.db"));
  Handle copy(dir_.file("copy.db"), tiny_options());
  expect_newest_pages(copy, model_);
}

TEST_F(HandleTest, ACloseWithNoTimeStillSavesDeferredCommitsAndAShortBacklog) {
  Options impatient = tiny_options();
  impatient.timeout = {};
  std::optional<Handle> handle(std::in_place, path_, impatient);
  commit_many(*handle, 1);
  test::Child child([&] {  // dies with the turn to flush
    instrumented::on_step([](std::string_view step) {
      if (step == "flush.before_write") _exit(0);
    });
    Handle doomed(path_, tiny_options());
    const Handle::LanePtr lane = doomed.lane();
    const auto touch = [](PageEditor& editor) { return editor.edit(first_user_page) != nullptr; };
    lane->committer().await_durable(order_edits(lane->committer(), touch, doomed.deadline()).value(),
                                    doomed.deadline());
    _exit(1);
  });
  child.join();
  ASSERT_TRUE(handle->outcomes().defer({number_of(handle->ordered())}));
  handle.reset();

  std::filesystem::remove(path_ + "-commits");
  handle.emplace(path_, tiny_options());
  expect_newest_pages(*handle, model_);
}

TEST_F(HandleTest, ACloseThatIsOutOfTimeOrInterruptedLeavesTheLogAndLosesNothing) {
  Options patient = tiny_options();
  patient.log_bytes_max = patient.geometry.checkpoint_bytes = 64 << 20;
  Options out_of_time = patient;
  out_of_time.timeout = {};
  Options interrupted = patient;
  interrupted.interrupted = [asked = 0]() mutable { return ++asked > 1; };  // once the close has begun
  for (const Options& options : {out_of_time, interrupted}) {
    std::optional<Handle> writer(std::in_place, path_, patient);
    commit_many(*writer, 400);  // more pages than a checkpoint writes in one step
    const Stats before = writer->stats();
    std::optional<Handle> last(std::in_place, path_, options);
    writer.reset();
    last.reset();

    Handle reopened(path_, patient);
    EXPECT_EQ(reopened.stats().horizon, before.horizon);
    expect_newest_pages(reopened, model_);
  }
  std::filesystem::copy_file(path_, dir_.file("copy.db"));
  Handle copy(dir_.file("copy.db"), patient);
  expect_newest_pages(copy, model_);
}

TEST_F(HandleTest, EveryAcknowledgedCommitSurvivesRepeatedCrashes) {
  for (const int count : {1, 300, 3, 700}) commit_and_crash(count);
  Handle handle(path_, tiny_options());
  expect_newest_pages(handle, model_);
}

TEST_F(HandleTest, AReaderWithoutWriteAccessSyncsTheTailBeforeServingIt) {
  commit_and_crash(5);
  lose_notes(path_);  // which prove that a flusher has synced it
  std::filesystem::permissions(dir_.path(), std::filesystem::perms{0755});
  std::filesystem::permissions(path_, std::filesystem::perms{0444});
  std::filesystem::permissions(path_ + "-commits", std::filesystem::perms{0444});
  const auto read_as_another_user = [&] {
    if (geteuid() == 0 && setuid(65534) != 0) _exit(2);
    bool synced = false;
    instrumented::on_step([&](std::string_view step) { synced |= step == "onlooker.syncs_tail"; });
    Options options = tiny_options();
    options.read_only = true;
    Handle handle(path_, options);
    expect_newest_pages(handle, model_);
    _exit(synced && !HasFailure() ? 0 : 1);
  };
  EXPECT_EXIT(read_as_another_user(), testing::ExitedWithCode(0), "");
}

TEST_F(HandleTest, OldFilesAtAMembersNameRefuseAUserWhoCannotReadTheQuorumFile) {
  std::filesystem::permissions(dir_.path(), std::filesystem::perms{0777});
  const auto open_as_another_user = [&] {
    if (geteuid() == 0 && setuid(65534) != 0) _exit(2);
    const uint64_t id = Handle(path_, tiny_options()).log().region().header().database_id;
    write_quorum_file(path_, nullptr, id);
    std::filesystem::permissions(concat(quorum_file_path(path_)), std::filesystem::perms::none);
    const auto refusal = caught([&] { const Handle handle(path_, tiny_options()); }, Errc::incompatible);
    if (refusal) std::fputs(refusal->what(), stderr);
    _exit(refusal ? 0 : 1);
  };
  EXPECT_EXIT(open_as_another_user(), testing::ExitedWithCode(0), "cannot read its quorum file");
}

TEST_F(HandleTest, ALaneWhoseSlotWasTakenStoresNothingMoreInIt) {
  Handle handle(path_, tiny_options());
  std::unique_ptr<Lane> lane = handle.cold_lane();
  const LogPosition position = lane->pin(Start::ordered);
  Slot& slot = handle.log().region()->slots[lane->slot()];
  const Incarnation another = slot.owner.load() + 1;
  slot.owner.store(another);
  lane->unpin();
  EXPECT_THROW(lane->pin(Start::ordered), Error);
  lane.reset();
  EXPECT_EQ(slot.owner.load(), another);
  EXPECT_EQ(slot.snapshot.load(), position);
}

TEST_F(HandleTest, AHorizonThatHasGoneBackIsAnError) {
  Handle handle(path_, tiny_options());
  EXPECT_EQ(error_of([&] { handle.log().reset().note_durable(last_position); }), Errc::io);
}

TEST_F(HandleTest, RecoveryKeepsNoSegmentForAGenerationWhoseHeaderVanishesAsItReads) {
  ASSERT_TRUE(test::Child([&] {
                Handle handle(path_, tiny_options());
                commit_many(handle, 3);
                const OwnSlot slot(handle.log().region());
                Appender(handle.log(), slot)
                    .leave_generation(handle.stats().generation, Room::for_commits, handle.deadline());
                _exit(0);
              }).succeeds());
  lose_notes(path_);  // they know that the new header was durable
  const auto open_log = [&] {
    return platform::File::open(path_ + "-commits", platform::Access::write).value();
  };
  const uint32_t segment_bytes = tiny_options().geometry.segment_bytes;
  const uint64_t database_id =
      read_segment_header(open_log(), 0, segment_bytes, 0).value().opening.database_id;
  const SegmentHeader last =
      LogSurvey(open_log(), segment_bytes, database_id, no_position).headers.rbegin()->second;
  const auto erase_header = [&] {
    for (uint32_t copy = 0; copy < log_copies; ++copy)
      open_log().write(segment_offset(last.segment, segment_bytes, copy), bytes_of(RecordHeader{}));
  };

  EXPECT_TRUE(test::Child([&] {
                instrumented::on_step([&](std::string_view step) {
                  if (step == "open.recovering") erase_header();
                });
                const Handle handle(path_, tiny_options());
                EXPECT_EQ(handle.durable(), last.opening.previous_end);
                EXPECT_FALSE(handle.log().segments().find(generation_of(last.record.position)));
                _exit(HasFailure() ? 1 : 0);
              }).succeeds());
}

TEST_F(HandleTest, ACrashedDatabaseWithoutItsLogIsRefused) {
  commit_and_crash(5);
  std::filesystem::remove(path_ + "-commits");
  EXPECT_EQ(error_of([&] { Handle handle(path_, tiny_options()); }), Errc::incompatible);
}

TEST_F(HandleTest, AMainFileFromBeforeTheLogsRootIsRefused) {
  const Options options = crash_with_long_backlog();
  const std::string copy = dir_.file("copy.db");
  ASSERT_TRUE(test::Child([&] {
                instrumented::on_step([&](std::string_view step) {
                  if (step == "checkpoint.before_write")
                    std::filesystem::copy_file(path_, copy, std::filesystem::copy_options::skip_existing);
                });
                Handle handle(path_, options);
                handle.checkpoint(handle.deadline());
                commit_many(handle, 1);
                _exit(0);
              }).succeeds());
  std::filesystem::rename(copy, path_);
  EXPECT_EQ(error_of([&] { const Handle handle(path_, options); }), Errc::incompatible);
}

TEST_F(HandleTest, ConcurrentCommitsLoseNoUpdate) {
  constexpr uint64_t threads = 8;
  constexpr uint64_t each = 1000;
  const auto count = [&] {
    Handle handle(path_, tiny_options());
    const Handle::LanePtr lane = handle.lane();
    const auto increment = [](PageEditor& editor) {
      char* body = editor.edit(first_user_page);
      store(body, load<uint64_t>(body) + 1);
      return true;
    };
    for (uint64_t index = 0; index < each; ++index) {
      const LogPosition end = order_edits(lane->committer(), increment, handle.deadline()).value();
      if (index % 4 == 3) lane->committer().await_durable(end, handle.deadline());
    }
  };
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread(count);
  workers.clear();

  Handle handle(path_, tiny_options());
  const Handle::LanePtr lane = handle.lane();
  lane->pin(Start::durable);
  EXPECT_EQ(load<uint64_t>(lane->read(first_user_page).body()), threads * each);
}

}  // namespace
}  // namespace wharf
