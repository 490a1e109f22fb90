// Copies between two real engines, with the test in the place of the protocol, so that it can stop between any two parts.
#include <fstream>

#include "fleet.h"
#include "host/real_engine.h"
#include "refusals.h"
#include "support/failing_writes.h"
#include "support/roll_call.h"
#include "tree/epochs.h"
#include "txn/large/chunks.h"
#include "wharf/operations.h"

namespace wharf::cluster::test {
namespace {

namespace fs = std::filesystem;

// A database and its relay's engine, which may have no files yet.
class Side {
 public:
  std::string path() const { return folder_.file("db"); }
  std::string spool() const { return state_dir_.file("spool"); }
  Database open() const { return past_roll_call(Database::open(path(), options())); }
  RealEngine* operator->() { return &engine_.value(); }

  void start() {
    engine_.emplace(path(), state_dir_.path(), EngineOptions{.sets_log_keep = true, .handle = options()});
    if (engine_->confirms_alone()) engine_->open_as_primary();
    engine_->start_ringing([] {}, [this](const std::string& line) { log = line; });
  }
  void stop() { engine_.reset(); }
  void remove_landmarks() const { fs::remove(state_dir_.file("landmarks")); }
  void copy_files_to(const fs::path& other) const {
    for (const char* name : {"db", "db-commits"}) fs::copy_file(folder_.file(name), other / name);
  }
  void put_back(const fs::path& other) const {
    for (const fs::directory_entry& file : fs::directory_iterator(folder_.path())) fs::remove(file);
    fs::copy(other, folder_.path());
  }
  bool has_text(const std::string& text) const {
    return std::ranges::any_of(fs::directory_iterator(folder_.path()), [&](const fs::directory_entry& each) {
      std::ifstream file(each.path());
      return std::string(std::istreambuf_iterator<char>(file), {}).find(text) != std::string::npos;
    });
  }

  std::string log;  // its last line

 private:
  static Options options() {
    Options options{.timeout = std::chrono::minutes(2), .geometry = Geometry::tiny()};
    options.local_reads = true;
    return options;
  }

  wharf::test::TempDir folder_;
  wharf::test::TempDir state_dir_;
  std::optional<RealEngine> engine_;
};

class Copies : public testing::Test {
 protected:
  Copies() {
    fill("rows", "first");
    primary_.start();
    primary_->found(term_by_clock(), {});
    standby_.start();
  }

  void fill(const char* table, const std::string& value, int rows = 300) {
    primary_.open().update([&](Transaction& writes) {
      for (int row = 0; row < rows; ++row)
        writes.put(writes.create_table(table), std::to_string(row), value + std::string(100, '.'));
    });
  }
  void leave_landmark() { primary_->tend({.role = Role::primary}); }

  CopyPart next_part() {
    std::optional<CopyPart> part;
    await("a part",
          [&] { return (part = primary_->read_copy("b", standby_->copy_wish(), 4000)).has_value(); });
    return part.value();
  }
  void write(const CopyPart& part) {
    standby_->write_copy(part);
    standby_->await_installation();
  }
  void copy_parts(int count) {
    for (; count > 0; --count) write(next_part());
  }
  void copy_the_rest() {
    while (standby_->last() != primary_->last()) copy_parts(1);
  }
  void expect_same_rows() {
    for (Side* side : {&primary_, &standby_}) (*side)->release_reads((*side)->read_index());
    Database copy = standby_.open();
    ASSERT_THAT(check(copy).damage, testing::IsEmpty());
    Snapshot copied = copy.snapshot();
    Snapshot original = primary_.open().snapshot();
    EXPECT_EQ(digest_of_rows(copied), digest_of_rows(original));
  }

  Side primary_;
  Side standby_;
};

TEST_F(Copies, MissNoPageIfBothRelaysRestartInTurn) {
  copy_parts(4);
  leave_landmark();
  primary_.start();
  copy_parts(1);
  EXPECT_THAT(primary_.log, HasSubstr("the rest of"));
  standby_.start();  // which goes back to the first part, unless a second has passed
  copy_the_rest();
  expect_same_rows();
}

// A quorum's relay saves none.
TEST_F(Copies, GoOnByTheKeptLogIfThePrimarysRelayRestartsWithNoLandmark) {
  const Database program = primary_.open();
  fill("rows", "second");
  copy_parts(4);
  fill("rows", "third", 5);
  primary_.stop();
  primary_.remove_landmarks();
  primary_.start();
  copy_parts(1);
  EXPECT_THAT(primary_.log, HasSubstr("the rest of"));
  copy_the_rest();
  expect_same_rows();
}

// To make it again would take room, and a relay that cannot say what it has must stop.
TEST_F(Copies, BeginAnewIfAPowerCutHasLostTheSpool) {
  copy_parts(2);
  standby_.stop();
  ASSERT_TRUE(fs::remove(standby_.spool()));
  standby_.start();
  EXPECT_EQ(standby_->copy_wish().at, CopyCursor());
  EXPECT_FALSE(fs::exists(standby_.spool()));
  copy_the_rest();
  expect_same_rows();
}

TEST_F(Copies, PassOverALatePartThatBuildsOnPagesThatAreGone) {
  copy_parts(2);
  leave_landmark();
  fill("rows", "second", 1);
  primary_.start();
  const CopyPart late = next_part();
  copy_the_rest();
  standby_->write_copy(late);
  EXPECT_EQ(standby_->copy_wish().at, CopyCursor());
  expect_same_rows();
}

TEST_F(Copies, MixNoTwoSnapshotsIfOneWishIsAnsweredTwice) {
  const CopyPart first = next_part();
  fill("rows", "second");
  primary_.start();
  EXPECT_NE(next_part().at.point, first.at.point);
  standby_->write_copy(first);
  copy_the_rest();
  expect_same_rows();
}

// Each session's log begins a random way further on, so idle ones take a position far past any that one other can reach.
TEST_F(Copies, MissNoPageIfThePrimarysFilesArePutBackBesideItsLandmarks) {
  copy_the_rest();
  primary_.stop();
  const wharf::test::TempDir old;
  primary_.copy_files_to(old.path());
  for (uint64_t run = 1; run < 20; ++run)
    RealEngine(primary_.path(), old.path(), {.sets_log_keep = true, .log_keep_bytes = run << 30});
  primary_.start();
  leave_landmark();
  primary_.stop();

  primary_.put_back(old.path());
  fill("rows", "second");
  primary_.start();
  copy_the_rest();
  EXPECT_THAT(primary_.log, HasSubstr("the pages that have changed"));
  expect_same_rows();
}

TEST_F(Copies, OverwriteNoCommitThatThePrimaryHasLostAndCanNoLongerJudge) {
  primary_.stop();
  const wharf::test::TempDir old;
  primary_.copy_files_to(old.path());
  fill("rows", "only on the standby", 1);
  primary_.start();
  copy_the_rest();
  primary_.stop();

  primary_.put_back(old.path());
  for (int run = 0; run < 12; ++run) fill("rows", std::to_string(run), 1);
  primary_.start();
  txn::Chunker(primary_->handle()).commit(*primary_->handle().lane(), tree::make_room_for_epoch);
  fill("rows", "which makes that durable", 1);
  EXPECT_THAT([&] { next_part(); }, testing::ThrowsMessage<Refused>(HasSubstr("no longer knows")));
}

TEST_F(Copies, MissNoPageThatTheStandbyChangesByConfirmingItsTailMeanwhile) {
  copy_the_rest();
  for (Side* side : {&primary_, &standby_}) (*side)->join_quorum(primary_->database_id());
  primary_->begin_term(primary_->last().term + 1);
  primary_->allow_writes(true);
  Database database = primary_.open();
  const auto put = [&](const char* key, const std::string& value) {
    (void)database.update_deferred([&](Transaction& writes) {
      writes.put(writes.create_table("rows"), key, value + std::string(100, '.'));
    });
  };
  const auto confirm_all = [](Side& side) {
    side->confirm(side->last().number);
    await("a sync", [&] { return side->confirmed() == side->last(); });
  };
  put("0", "other");
  standby_->append(primary_->read_commits(standby_->last().number, 1 << 20));
  // A primary takes no commit once an earlier one has waited a second for its majority.
  confirm_all(primary_);
  put("0", "first");
  confirm_all(primary_);
  for (int row = 0; row < 200; ++row) {
    put(("z" + std::to_string(row)).c_str(), "in later parts");
    confirm_all(primary_);
  }

  while (!next_part().is_last) copy_parts(1);
  confirm_all(standby_);
  copy_the_rest();
  expect_same_rows();
}

TEST_F(Copies, AreInstalledWithNoPrimaryIfTheFirstAttemptFailed) {
  copy_the_rest();
  leave_landmark();
  fill("more", "second", 30);
  const CopyPart first = next_part();
  // The received pages fit below this limit, and the log's second copy does not.
  std::optional<wharf::test::FailingWrites> failing(std::in_place, Geometry::tiny().segment_bytes);
  const std::string refusal = refusal_of([&] { write(first), copy_the_rest(); });
  failing.reset();
  EXPECT_THAT(refusal, HasSubstr("its flush failed"));
  EXPECT_EQ(standby_->last(), Point());

  standby_->tend({.role = Role::electing});
  standby_->await_installation();
  ASSERT_EQ(standby_->last(), primary_->last());
  expect_same_rows();
}

TEST_F(Copies, AreInstalledWhileTheEngineShowsItsOldLog) {
  copy_the_rest();
  const Point old = standby_->last();
  fill("rows", "second");
  primary_.start();
  while (!standby_->is_installing()) standby_->write_copy(next_part());
  await("the installation", [&] {
    EXPECT_EQ(standby_->last(), old);
    EXPECT_EQ(standby_->confirmed(), old);
    EXPECT_EQ(standby_->durable(), old.number);
    return standby_->end_installation();
  });
  EXPECT_EQ(standby_->last(), primary_->last());
  expect_same_rows();
}

class CopiesAfterDamage : public Copies {
 protected:
  CopiesAfterDamage() {
    fill("frail", mark_, 1);
    copy_the_rest();
    leave_landmark();
    standby_->join_quorum(primary_->database_id());
  }

  Database open_standby_briefly() const {
    return Database::open(standby_.path(), {.timeout = std::chrono::seconds(1), .local_reads = true});
  }
  void give_standby_a_tail_on_a_damaged_page() {
    standby_->begin_term(standby_->last().term + 2);
    standby_->allow_writes(true);
    const auto write = [](Transaction& writes) {
      for (const char* table : {"frail", "rows"})
        writes.put(writes.create_table(table), "new", "never confirmed");
    };
    EXPECT_THROW(open_standby_briefly().update(write), Error);
    standby_.stop();
    spoil_text_in(standby_.path(), mark_);
    standby_.start();
  }

  const std::string mark_ = "a row on a page that will be damaged";
};

TEST_F(CopiesAfterDamage, BringEveryPageOnceTheStandbysTailCannotBeTakenBack) {
  give_standby_a_tail_on_a_damaged_page();
  const Point end = standby_->last();
  fill("more", "second");
  primary_.start();
  EXPECT_THAT(refusal_of([&] { copy_the_rest(); }), HasSubstr("takes a fresh copy"));
  EXPECT_THAT(primary_.log, HasSubstr("the pages that have changed"));

  standby_.start();
  EXPECT_EQ(standby_->last(), Point());
  EXPECT_EQ(standby_->lost_end(), end);
  Database reader = open_standby_briefly();
  EXPECT_THROW((void)reader.snapshot(), Error);
  copy_the_rest();
  EXPECT_THAT(primary_.log, HasSubstr("every page"));
  expect_same_rows();
}

TEST_F(CopiesAfterDamage, ShowNoStateThatIsOlderThanTheStandbyHadConfirmed) {
  primary_.start();
  primary_->join_quorum(primary_->database_id());
  const uint64_t copied = primary_->last().number;
  const Point shown = primary_->begin_term(primary_->last().term + 1);
  const auto catch_up = [&] {
    standby_->append(primary_->read_commits(copied, 1 << 20));
    standby_->confirm(shown.number);
    await("a sync", [&] { return standby_->confirmed() == shown; });
  };
  catch_up();
  give_standby_a_tail_on_a_damaged_page();
  EXPECT_THAT(refusal_of([&] { standby_->undo_to(shown.number); }), HasSubstr("takes a fresh copy"));
  EXPECT_EQ(standby_->lost_end(), shown);
  while (standby_->last() == Point()) copy_parts(1);
  ASSERT_EQ(standby_->last().number, copied);

  standby_->tend({});
  standby_->release_reads(standby_->read_index());  // or readers would wait for that alone
  Database reader = open_standby_briefly();
  EXPECT_THROW((void)reader.snapshot(), Error);
  catch_up();
  EXPECT_EQ(reader.snapshot().point().number, shown.number);
}

TEST_F(Copies, LeaveNoErasedRowThatTheStandbysOwnCompactionCannotRemove) {
  const std::string secret = "a secret that is to be erased";
  fill("secrets", secret, 40);
  fill("later", "stays");
  copy_the_rest();
  Database database = primary_.open();
  database.update([](Transaction& writes) { writes.drop_table(writes.create_table("secrets")); });
  primary_.start();
  compact(database, {.pace = {0}});
  copy_the_rest();
  ASSERT_TRUE(standby_.has_text(secret));
  {
    Database copy = standby_.open();
    compact(copy, {.pace = {0}});
  }
  standby_.stop();
  EXPECT_FALSE(standby_.has_text(secret));

  standby_.start();
  fill("in the free pages", "new");
  standby_->append(primary_->read_commits(standby_->last().number, 64 << 20));
  await("a sync", [&] { return standby_->confirmed() == primary_->last(); });
  expect_same_rows();
}

}  // namespace
}  // namespace wharf::cluster::test
