// An operator puts a copy back with `cp`, which writes in place, and leaves the service running.
#include "base/fail.h"
#include "base/hooks.h"
#include "operations/bad_sector.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class Overwriting : public testing::Test {
 protected:
  Overwriting() {
    put_rows(Database::open(path_), "t", numbered_rows(500, 100, 1));
    yesterday_ = read_file(path_);
    put_rows(Database::open(path_), "t", numbered_rows(500, 100, 2));
  }

  void copy_in(const std::string& bytes) const {
    fs::resize_file(path_, 0);
    overwrite(path_, 0, bytes);
  }

  std::string copy_without(const std::string& value) const {
    std::string copy = read_file(path_);
    const size_t page_bytes = Geometry().page_bytes;
    for (size_t at; (at = copy.find(value)) != std::string::npos;)
      copy.replace(at - at % page_bytes, page_bytes, page_bytes, '\0');
    return copy;
  }

  // As on a kernel that shows no page tables, while the older handles are paused.
  void as_blind_newcomer(const std::function<void(const Database&)>& body) const {
    Child child([&] {
      instrumented::always_choose("open.sees_no_tripwire");
      body(Database::open(path_));
    });
    EXPECT_TRUE(child.succeeds());
  }

  enum class Copier { truncates, writes_in_place };

  // The first commit may be ordered before its flush notices.
  void expect_stopped_by(const std::string& bytes, Database database,
                         Copier copier = Copier::truncates) const {
    const Table table = database.table("t");
    Transaction first = database.begin(), second = database.begin();
    first.put(table, "first", "lost");
    second.put(table, "second", "lost");
    copier == Copier::truncates ? copy_in(bytes) : overwrite(path_, 0, bytes);
    EXPECT_THROW(first.commit(), Error);
    EXPECT_THAT([&] { second.commit(); }, was_overwritten());
    unrecorded(
        "it need only write nothing", [&] { database.checkpoint(); }, Errc::incompatible);
  }

  static testing::Matcher<const std::function<void()>&> was_overwritten() {
    return FailsWith(Errc::incompatible, "was overwritten while in use");
  }

  TempDir dir_;
  std::string path_ = dir_.file("db");
  std::string yesterday_;
};

TEST_F(Overwriting, NoLaterCommitIsConfirmedAndTheCopyIsLeftAsItIs) {
  put_rows(Database::open(dir_.file("other")), "t", {{"a", "b"}});
  const std::string today = read_file(path_);
  for (const std::string& bytes :
       {yesterday_, today, read_file(dir_.file("other")), std::string(), std::string(1 << 20, 'x')}) {
    for (const bool has_committed : {false, true}) {
      copy_in(today);
      {
        Database database = Database::open(path_);
        EXPECT_EQ(contents_of(database.snapshot())["t"].size(), 500U);
        if (has_committed) put_rows(database, "t", {{"before", ""}});
        expect_stopped_by(bytes, database);
      }
      EXPECT_TRUE(read_file(path_) == bytes);
    }
  }
}

// That copy has the session's header and its newest root, and is written in place, so it passes for the session's own file.
TEST_F(Overwriting, ACopyOfTheSameSessionThatUndoesACheckpointsFirstWritesLosesNothing) {
  for (const int writes_undone : {1, 2, 5}) {
    const std::string table = concat("after ", writes_undone), value = patterned(20'000, writes_undone);
    const auto checkpoint = [&] {
      Database database = Database::open(path_);
      for (uint64_t row = 0; row < 20; ++row) put_rows(database, table, {{key_of(row), value}});
      const std::string copy = read_file(path_);
      std::atomic<int> writes = 0;
      instrumented::on_step([&](std::string_view step) {
        if (step == "checkpoint.before_write" && writes++ == writes_undone) overwrite(path_, 0, copy);
      });
      database.checkpoint();
      EXPECT_GT(writes, writes_undone);
      database.close();
    };
    EXPECT_TRUE(Child(checkpoint).succeeds());
    Database database = Database::open(path_);
    ASSERT_TRUE(check(database).damage.empty());
    EXPECT_EQ(contents_of(database.snapshot())[table].size(), 20U);
  }
}

// The copier had passed the header, and a block that was still free, when the checkpoint came.
TEST_F(Overwriting, ACopyThatHasTheNewestRootAndLacksItsPagesStopsCommits) {
  Database database = Database::open(path_);
  put_rows(database, "t", numbered_rows(500, 100, 3));
  std::string copy = read_file(path_);
  database.checkpoint();
  const std::string after = read_file(path_);
  const size_t page_bytes = Geometry().page_bytes;
  const size_t missed = after.find(numbered_rows(500, 100, 3).at(key_of(250))) / page_bytes * page_bytes;
  copy.replace(page_bytes, std::string::npos, after, page_bytes)
      .replace(missed, page_bytes, page_bytes, '\0');
  expect_stopped_by(copy, database, Copier::writes_in_place);
}

// The copier had passed the place of the checkpoint's pages, but not that of its root.
TEST_F(Overwriting, SoDoesOneThatReadTheHeaderLast) {
  Database database = Database::open(path_);
  const auto rows = numbered_rows(500, 100, 3);
  put_rows(database, "t", rows);
  std::string before = read_file(path_);
  database.checkpoint();
  std::string copy = read_file(path_);
  const size_t page_bytes = Geometry().page_bytes;
  const size_t passed = copy.find(rows.at(key_of(250))) / page_bytes * page_bytes;
  before.resize(copy.size());
  expect_stopped_by(copy.replace(page_bytes, passed, before, page_bytes, passed), database);
}

TEST_F(Overwriting, SoDoesOneThatLacksAnyOneBlock) {
  Database database = Database::open(path_);
  const auto rows = numbered_rows(500, 100, 3);
  put_rows(database, "t", rows);
  database.checkpoint();
  expect_stopped_by(copy_without(rows.at(key_of(250))), database);
}

TEST_F(Overwriting, ACopierThatWritesInPlaceIsNoticedByTheHeader) {
  const Database database = Database::open(path_);
  put_rows(database, "t", {{"before", ""}});
  expect_stopped_by(yesterday_, database, Copier::writes_in_place);
}

// A process that has given up root cannot read even its own page tables.
TEST_F(Overwriting, ANewcomerLooksOnlyOnceAtAProcessThatShowsNoTripwire) {
  Child child([&] {
    std::vector<Database> handles;
    while (handles.size() < 5) handles.push_back(Database::open(path_, {.use_socket = false}));
    static std::atomic<int> tries, looks;
    instrumented::always_choose("open.sees_no_tripwire");
    instrumented::on_step([](std::string_view step) {
      if (step == "open.unanswered") ++tries;
      if (step == "open.looks_at_tripwire") ++looks;
    });
    handles.push_back(Database::open(path_, {.use_socket = false}));
    EXPECT_GT(tries, 0);
    EXPECT_EQ(looks, tries);
  });
  EXPECT_TRUE(child.succeeds());
}

// The older handles are paused, so nobody can tell it of the copy. They have left that page in the shared memory.
TEST_F(Overwriting, ANewcomerBuildsOnNoPageThatTheCopyLacks) {
  const std::string key = key_of(250), neighbour = numbered_rows(500, 100, 2).at(key_of(251));
  const auto service = stop_child_at("test.idle", [&] {
    const std::array handles{Database::open(path_), Database::open(path_)};
    for (int round = 0; round < 6; ++round) put_rows(handles.at(round % 2), "t", {{key, key_of(round)}});
    reached("test.idle");
  });
  copy_in(copy_without(neighbour));
  as_blind_newcomer([&](const Database& newcomer) {
    EXPECT_THAT([&] { put_rows(newcomer, "t", {{key, "lost"}}); }, FailsWith(Errc::corrupt));
  });
}

TEST_F(Overwriting, ANewcomersFlushConfirmsNoCommitOfAnOlderHandle) {
  const auto service = stop_child_at("test.idle", [&] {
    Database database = Database::open(path_);
    const Table table = database.table("t");
    const auto ticket =
        database.update_deferred([&](Transaction& change) { change.put(table, "key", "lost"); });
    reached("test.idle");
    EXPECT_THAT([&] { database.wait(ticket); }, FailsWith(Errc::outcome_unknown, "was overwritten"));
  });
  copy_in(read_file(path_));
  as_blind_newcomer([](const Database& newcomer) { put_rows(newcomer, "u", {{"a", "b"}}); });
  service->resume();
  EXPECT_TRUE(service->succeeds());
}

TEST_F(Overwriting, ANewcomerLearnsOfTheCopyFromAnOlderHandleThatIsPaused) {
  const auto service = stop_child_at("test.idle", [&] {
    const Database database = Database::open(path_);
    reached("test.idle");
  });
  copy_in(read_file(path_));
  EXPECT_THAT([&] { Database::open(path_); }, was_overwritten());
}

TEST_F(Overwriting, ACopyWhileANewcomerWaitsDoesNotStopTheNextSession) {
  std::optional first = Database::open(path_);
  const auto newcomer = stop_child_at("open.knocks", [&] {
    put_rows(Database::open(path_), "u", {{"a", "b"}});
  });
  first.reset();
  copy_in(yesterday_);
  const Database second = Database::open(path_);
  newcomer->resume();
  EXPECT_TRUE(newcomer->succeeds());
  put_rows(second, "u", {{"c", "d"}});
}

TEST_F(Overwriting, SectorsOfZerosAreNotTakenForACopy) {
  const std::string path = dir_.file("new");
  Database database = Database::open(path);
  const Table other = database.table("other");
  put_rows(database, "t", numbered_rows(500, 100, 3));
  database.checkpoint();
  const std::string sound = read_file(path), zeros(8192, '\0');
  for (size_t offset = 4096; offset + zeros.size() < std::min<size_t>(sound.size(), 1 << 20);
       offset += 4096) {
    Transaction change = database.begin();
    change.put(other, "key", key_of(offset));
    overwrite(path, offset, zeros);
    ASSERT_NO_THROW(change.commit()) << offset;
    overwrite(path, offset, sound.substr(offset, zeros.size()));
  }
}

TEST_F(Overwriting, AHeaderThatMakesNoSenseStopsCommitsThoughTheRootIsThere) {
  const Database database = Database::open(path_);
  put_rows(database, "t", {{"before", ""}});
  expect_stopped_by(read_file(path_).replace(0, 512, 512, 'x'), database, Copier::writes_in_place);
}

TEST_F(Overwriting, NoCommitIsConfirmedWhileTheHeaderCannotBeRead) {
  const Database database = Database::open(path_);
  put_rows(database, "t", {{"before", ""}});
  {
    const BadSector header(path_, 0);
    EXPECT_THAT([&] { put_rows(database, "t", {{"before", "in doubt"}}); }, FailsWith(Errc::outcome_unknown));
  }
  put_rows(database, "t", {{"after", ""}});
}

TEST_F(Overwriting, ACopyFromEarlierInTheSameSessionIsNoticedByItsRoot) {
  Database database = Database::open(path_);
  put_rows(database, "t", {{"before", ""}});
  const std::string earlier = read_file(path_);
  database.checkpoint();
  put_rows(database, "t", {{"later", ""}});
  expect_stopped_by(earlier, database, Copier::writes_in_place);
}

// With no checkpoint in between, the main file's copy is as good as the original, and only the log has lost commits.
TEST_F(Overwriting, NoCommitIsConfirmedBehindTheGapThatAnEarlierCopyOfTheLogLeaves) {
  Database database = Database::open(path_);
  const Table table = database.table("t");
  const auto put = [&](uint64_t row) {
    database.update([&](Transaction& change) { change.put(table, key_of(row), ""); });
  };
  put(0);
  const std::string earlier = read_file(path_ + "-commits");
  put(250);
  overwrite(path_ + "-commits", 0, earlier);
  EXPECT_THAT([&] { put(499); }, FailsWith(Errc::outcome_unknown, "damaged"));
}

TEST_F(Overwriting, ACommitThatWasWaitingForItsFlushIsNotConfirmed) {
  const Database other = Database::open(path_);
  put_rows(other, "t", {{"before", ""}});
  const auto committer = stop_child_at("flush.before_sync", [&] {
    EXPECT_THAT(
        [&] {
          put_rows(Database::open(path_), "t", {{"a", "b"}});
        },
        FailsWith(Errc::outcome_unknown, "was overwritten"));
  });
  copy_in(yesterday_);
  committer->resume();
  EXPECT_TRUE(committer->succeeds());
}

TEST_F(Overwriting, ACheckpointOrACloseThatIsUnderWayWritesNoMore) {
  for (const char* step :
       {"checkpoint_step.before_announce", "checkpoint.before_write", "checkpoint.before_reset",
        "close.before_mark", "open.before_in_use_mark", "marks.before_note"}) {
    SCOPED_TRACE(step);
    put_rows(Database::open(path_), "t", numbered_rows(500, 100, 2));
    const auto service = stop_child_at(step, [&] {
      unrecorded(
          "it need only write nothing",
          [&] { put_rows(Database::open(path_), "t", numbered_rows(500, 100, 3)); }, Errc::incompatible,
          Errc::outcome_unknown);
    });
    copy_in(yesterday_);
    service->resume();
    EXPECT_TRUE(service->succeeds());
    EXPECT_TRUE(read_file(path_) == yesterday_);
    EXPECT_TRUE(contents_of(path_, {})["t"] == numbered_rows(500, 100, 1));
  }
}

TEST_F(Overwriting, ANewcomerIsRefusedUntilTheOldHandlesHaveClosed) {
  {
    const Database database = Database::open(path_);
    put_rows(database, "t", {{"before", ""}});
    copy_in(yesterday_);
    EXPECT_THAT([&] { Database::open(path_, {.read_only = true}); }, was_overwritten());
  }
  EXPECT_TRUE(contents_of(path_, {})["t"] == numbered_rows(500, 100, 1));
}

}  // namespace
}  // namespace wharf::test
