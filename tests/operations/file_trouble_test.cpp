// What people do to the files: other names, deletions, swaps, copies and damage.
#include <sys/mount.h>

#include <random>

#include "files/file_header.h"
#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"
#include "shared/layout.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Files : public testing::Test {
 protected:
  Database open(const std::string& path) const { return Database::open(path, options_); }
  std::string file(const std::string& name) const { return dir_.file(name); }

  // Otherwise one may start after any commit: a move to a new segment is enough to make it due.
  void checkpoint_only_when_asked() { options_.geometry.checkpoint_bytes = 64 << 20; }

  // Adds rows to the database and to what is expected of it, a commit for each.
  void add(const Database& database, uint64_t count = 100) {
    for (const auto& row : more_rows(count)) put_rows(database, "t", {row});
  }

  void add_and_crash(uint64_t count = 100, const Options& options = tiny_options()) {
    crash_after(path_, options, [&](Database& database) { add(database, count); });
    more_rows(count);
  }

  void expect_whole(const std::string& path) const {
    EXPECT_TRUE(contents_of(open(path).snapshot()) == expected_);
  }

  void expect_refused(const std::string& path, Errc code, const std::string& cause) const {
    EXPECT_TRUE(Child([&] {
                  for (int attempt = 0; attempt < 2; ++attempt)
                    EXPECT_THAT([&] { open(path); }, FailsWith(code, cause));
                }).succeeds());
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Options options_ = tiny_options();
  Contents expected_;

 private:
  Rows more_rows(uint64_t count) {
    Rows rows;
    for (uint64_t index = expected_["t"].size(); rows.size() < count; ++index)
      rows[key_of(index)] = patterned(200, index);
    expected_["t"].insert(rows.begin(), rows.end());
    return rows;
  }
};

TEST_F(Files, SymbolicLinksLeadToTheSameDatabase) {
  fs::create_symlink("test.db", file("link"));  // to a file yet to be made
  fs::create_directory_symlink(dir_.path(), file("folder"));
  const Database linked = open(file("link"));
  add(linked);
  add_and_crash();
  add(open(file("folder/link")));
  EXPECT_TRUE(contents_of(Database(linked).snapshot()) == expected_);
  EXPECT_FALSE(fs::exists(file("link-commits")));
}

TEST_F(Files, ABindMountOfTheDirectoryLeadsToTheSameDatabaseAndOneOfTheFileAloneIsRefused) {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir inside;
  Database database = open(path_);
  add(database);
  write_file(file("alone"), "");
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount(dir_.path().c_str(), inside.path().c_str(), nullptr, MS_BIND, nullptr), 0);
                ASSERT_EQ(mount(path_.c_str(), file("alone").c_str(), nullptr, MS_BIND, nullptr), 0);
                expect_whole(inside.file());
                put_rows(open(inside.file()), "inside", {});
                expect_refused(file("alone"), Errc::read_only, "mount the directory");
              }).succeeds());
  EXPECT_TRUE(database.snapshot().find_table("inside"));
}

TEST_F(Files, AHardLinkWorksOnlyWhileTheOtherNameHasNothingInItsLog) {
  add(open(path_));
  fs::create_hard_link(path_, file("link"));
  add(open(file("link")));
  {
    const Database database = open(path_);
    add(database);
    expect_refused(file("link"), Errc::incompatible, "another name");
  }
  add_and_crash();
  expect_refused(file("link"), Errc::incompatible, "log");
  expect_whole(path_);
  expect_whole(file("link"));
}

TEST_F(Files, RenamedWhileInUseItKeepsEveryCommitAndNoSecondHistoryStarts) {
  options_.log_bytes_max = 1 << 20;
  {
    const Database database = open(path_);
    add(database, 1);
    fs::rename(path_, file("moved"));
    expect_refused(file("moved"), Errc::incompatible, "another name");
    add(database, 2000);
    put_rows(open(path_), "another database", {});
    EXPECT_THAT([&] { put_rows(database, "late", {}); }, FailsWith(Errc::incompatible, "replaced"));
  }
  expect_whole(file("moved"));
  EXPECT_TRUE(contents_of(path_) == Contents({{"another database", {}}}));
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 2);
}

TEST_F(Files, AWriterThatNeverPausesHasNoCommitConfirmedOnceTheLogIsDeleted) {
  Database database = Database::open(path_);
  const Table table = database.table("busy");
  int round = 0;
  const auto commit = [&] {
    database.update([&](Transaction& change) { change.put(table, "k", key_of(++round)); });
  };
  while (round < 300) commit();
  fs::remove(path_ + "-commits");
  EXPECT_TRUE(caught(commit, Errc::outcome_unknown, Errc::incompatible));
  EXPECT_THAT(commit, FailsWith(Errc::incompatible, "deleted"));
}

TEST_F(Files, ItsDirectoryMayBeRenamedWhileInUse) {
  fs::create_directory(file("before"));
  const Database database = open(file("before/db"));
  add(database, 1);
  fs::rename(file("before"), file("after"));
  add(database, 500);
  add(open(file("after/db")));
  Database(database).checkpoint();
  expect_whole(file("after/db"));
}

TEST_F(Files, RenamedAfterACrashItNeedsItsLog) {
  add_and_crash();
  fs::rename(path_, file("moved"));
  expect_refused(file("moved"), Errc::incompatible, "put that log back");
  fs::rename(path_ + "-commits", file("moved-commits"));
  expect_whole(file("moved"));
}

class SideFile : public Files, public testing::WithParamInterface<std::string> {
 protected:
  std::string side_ = path_ + "-" + GetParam();
};

TEST_P(SideFile, DeletedOrReplacedWhileInUseItCostsNoCommit) {
  for (const bool replace : {false, true}) {
    {
      const Database database = open(path_);
      add(database);
      fs::copy_file(side_, file("copy"), fs::copy_options::overwrite_existing);
      replace ? fs::rename(file("copy"), side_) : void(fs::remove(side_));
      if (GetParam() == "commits") {
        expect_refused(path_, Errc::incompatible, "deleted or replaced");
        EXPECT_THAT([&] { put_rows(database, "late", {}); }, FailsWith(Errc::incompatible, "deleted"));
      } else {
        add(open(path_));
        add(database, 300);
      }
    }
    expect_whole(path_);
  }
}

TEST_P(SideFile, DeletedOrOverwrittenAfterACrashOnlyTheLogMatters) {
  for (const bool overwritten : {false, true}) {
    add_and_crash();
    fs::rename(side_, file("saved"));
    if (overwritten) write_file(side_, patterned(300'000, 1));
    if (GetParam() == "commits") {
      expect_refused(path_, Errc::incompatible, "put that log back");
      fs::rename(file("saved"), side_);
    } else if (overwritten) {
      expect_refused(path_, Errc::incompatible, "not a file that Wharf made");
      fs::remove(side_);
    }
    expect_whole(path_);
  }
}

INSTANTIATE_TEST_SUITE_P(Each, SideFile, testing::Values("commits", "note"),
                         [](const auto& side) { return side.param; });

TEST_F(Files, AnOlderCopyOfTheLogIsRefusedAfterACrash) {
  add(open(path_));
  add_and_crash(3, {});
  fs::copy_file(path_ + "-commits", file("older"));
  add_and_crash(3, {});
  fs::rename(path_ + "-commits", file("current"));
  fs::rename(file("older"), path_ + "-commits");
  expect_refused(path_, Errc::incompatible, "not the log that it was using");
  fs::rename(file("current"), path_ + "-commits");
  expect_whole(path_);
}

TEST_F(Files, ACopyOfTheLogFromEarlierInTheSameGenerationIsRefused) {
  add(open(path_));
  crash_after(path_, {}, [&](Database& database) {
    put_rows(database, "early", {});
    fs::copy_file(path_ + "-commits", file("older"));
    put_rows(database, "late", {});
  });
  fs::rename(file("older"), path_ + "-commits");
  expect_refused(path_, Errc::corrupt, "older copy");
}

TEST_F(Files, ACrashedDatabaseMayBeOpenedWithASmallerIndex) {
  add_and_crash(300, {.geometry = {.page_bytes = 1024}});
  expect_whole(path_);
}

TEST_F(Files, AForeignOrOlderMainFileThatNeedsALogRefusesThisOne) {
  crash_after(file("foreign"), options_, [](Database& database) { put_rows(database, "t", {}); });
  add_and_crash();
  fs::copy_file(path_, file("older"));
  add_and_crash(1000);
  fs::rename(path_, file("current"));
  for (const auto& [name, cause] :
       {std::pair("foreign", "another database"), std::pair("older", "older than its log")}) {
    fs::rename(file(name), path_);
    expect_refused(path_, Errc::incompatible, cause);
  }
  fs::rename(file("current"), path_);
  expect_whole(path_);
}

TEST_F(Files, APlainCopyIsADatabaseOfItsOwnIfNobodyWasWriting) {
  add(open(path_));
  fs::copy_file(path_, file("closed"));
  expect_whole(file("closed"));

  add_and_crash();
  copy_database(path_, file("crashed"));
  expect_whole(file("crashed"));

  Child idle([&] {
    const Database database = open(path_);
    put_rows(database, "t", expected_["t"]);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(idle.stops());
  copy_database(path_, file("idle"));
  fs::copy_file(path_, file("alone"));
  expect_refused(file("alone"), Errc::incompatible, "not closed cleanly");
  put_rows(open(file("idle")), "own", {});
  expect_whole(path_);
  expected_["own"];
  expect_whole(file("idle"));
}

TEST_F(Files, ACopyWhoseFilesAreFromDifferentMomentsIsRefused) {
  Database database = open(path_);
  add(database);
  const std::string early = read_file(path_);
  for (int round = 0; round < 3; ++round) {
    add(database, 300);
    database.checkpoint();
  }
  copy_database(path_, file("copy"));
  write_file(file("copy"), early);
  expect_refused(file("copy"), Errc::incompatible, "copy from another time");
}

TEST_F(Files, ANewerFormatOrLayoutIsRefusedNamingBothVersions) {
  {
    const Database database = open(path_);
    overwrite(memory_path(path_), offsetof(SessionHeader, layout_version), "\x63");
    expect_refused(path_, Errc::incompatible,
                   "layout 99, but this Wharf uses layout " + std::to_string(shared_layout_version));
  }
  overwrite(path_, offsetof(Identity, version),
            std::string(bytes_of(99 * version_scale).data(), sizeof(uint32_t)));
  expect_refused(path_, Errc::incompatible,
                 "version 99, but this Wharf reads version " + std::to_string(format_version));
}

TEST_F(Files, WhatIsNotADatabaseIsLeftUntouched) {
  for (const std::string& bytes : {std::string("x"), patterned(100'000, 1), std::string(100'000, 0)}) {
    write_file(path_, bytes);
    expect_refused(path_, Errc::incompatible, "not a Wharf database");
    EXPECT_TRUE(read_file(path_) == bytes);
    EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
  }
  EXPECT_THROW(open(dir_.path()), Error);
}

class Damages : public Files {
 protected:
  // Each read is right or says that something is wrong.
  void expect_right_or_reported(const std::string& path) {
    try {
      Snapshot snapshot = Database::open(path, {.read_only = true, .geometry = Geometry::tiny()}).snapshot();
      const std::optional<Table> table = snapshot.find_table("t");
      ASSERT_TRUE(table);
      for (const auto& [key, value] : expected_["t"])
        ASSERT_EQ(snapshot.get(table.value_or(Table{}), key), value);
    } catch (const Error& error) {
      ASSERT_TRUE(error.code() == Errc::corrupt || error.code() == Errc::incompatible) << error.what();
      ++reported_;
    }
  }

  int reported_ = 0;
};

TEST_F(Damages, FlippedBytesAndCutsInTheFilesOfACrashedDatabaseAreNeverServed) {
  add(open(path_), 150);
  add_and_crash(150, {});
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    SCOPED_TRACE(round);
    copy_database(path_, file("copy"));
    const std::string victim = file(round % 2 == 0 ? "copy" : "copy-commits");
    const std::string bytes = read_file(victim);
    const uint64_t offset = 1 + random() % bytes.find_last_not_of('\0');
    if (round % 4 < 2) {
      overwrite(victim, offset, {static_cast<char>(bytes[offset] ^ 1 << random() % 8)});
    } else {
      fs::resize_file(victim, offset);
    }
    ASSERT_NO_FATAL_FAILURE(expect_right_or_reported(file("copy")));
  }
  EXPECT_GT(reported_, 50);
}

TEST_F(Damages, FilesCutShortWhileInUseRaiseNoSignal) {
  checkpoint_only_when_asked();
  for (const char* suffix : {"", "-commits"}) {
    expected_.clear();
    const std::string path = file(std::string("db") + suffix + "-cut");
    Database database = open(path);
    add(database, 300);
    database.checkpoint();
    add(database, 5);
    fs::resize_file(path + suffix, 4096);
    expect_right_or_reported(path);
  }
  EXPECT_EQ(reported_, 2);
}

}  // namespace
}  // namespace wharf::test
