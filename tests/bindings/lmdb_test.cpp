// What the drop-in promises beyond LMDB's answers, which lmdb_compare.sh covers.
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "bindings/lmdb_fixture.h"
#include "platform/calls.h"
#include "support/child.h"
#include "support/failing_writes.h"

namespace wharf::test {
namespace {

using ::testing::HasSubstr;

std::string contents_of(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

// Lets this process have only so much more memory that the kernel cannot evict.
void cap_memory_growth([[maybe_unused]] size_t bytes) {
#ifndef __SANITIZE_ADDRESS__  // its allocator holds on to what is freed
  std::ifstream status("/proc/self/status");
  size_t used_kb = 0;
  for (std::string word; status >> word;) {
    if (word == "VmData:") status >> used_kb;
  }
  const rlimit limit{used_kb * 1024 + bytes, RLIM_INFINITY};
  ASSERT_EQ(setrlimit(RLIMIT_DATA, &limit), 0);
#endif
}

// WHARF_SCAN_MB=10000 runs it at full size.
TEST_F(DropIn, EveryPointerOutlastsAScanLargerThanMemory) {
  const char* asked = std::getenv("WHARF_SCAN_MB");
  const size_t rows = (asked != nullptr ? std::stoul(asked) : 400) * 1'000'000 / row_bytes;
  load(rows);
  ASSERT_EQ(open(folder.path()), 0);
  MDB_txn* reader = begin(MDB_RDONLY);
  const auto use_every_pointer = [&] {
    cap_memory_growth(160 << 20);
    const auto returned = scan(reader);
    MDB_txn* writer = begin();
    for (size_t row = 0; row < rows; row += rows / 100) put(writer, key_of(row), "changed");
    EXPECT_EQ(mdb_txn_commit(writer), 0);

    ASSERT_EQ(returned.size(), rows);
    for (size_t row = 0; row < rows; ++row) {
      ASSERT_TRUE(text_of(returned[row].first) == key_of(row) &&
                  text_of(returned[row].second) == value_of(row));
    }
  };
  use_every_pointer();
  const rlimit none{RLIM_INFINITY, RLIM_INFINITY};
  setrlimit(RLIMIT_DATA, &none);
  mdb_txn_abort(reader);
}

// Postfix does this, which works on LMDB for as long as nobody writes.
TEST_F(DropIn, AValueCanBeCopiedJustAfterItsTransactionEnds) {
  for (const size_t bytes : {40, 5000, 3'000'000, 40'000'000}) {
    const std::string value(bytes, 'v');
    MDB_txn* txn = begin();
    put(txn, "key", value);
    ASSERT_EQ(mdb_txn_commit(txn), 0);

    txn = begin(MDB_RDONLY);
    const std::string_view returned = get(txn, "key");
    mdb_txn_abort(txn);
    std::vector<std::string> reusing_free_memory;
    for (size_t size = 16; size < 20'000; size += 16) reusing_free_memory.emplace_back(size, 'x');
    EXPECT_TRUE(returned == value) << bytes;
  }
}

TEST_F(DropIn, ALimitOnFileSizesDoesNotStopAScan) {
  load(6000);
  for (const rlim_t bytes : {1 << 20, 20 << 20}) {
    EXPECT_TRUE(Child([&] {
                  MDB_txn* reader = begin(MDB_RDONLY);
                  const rlimit limit{bytes, bytes};
                  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
                  const auto rows = scan(reader);
                  ASSERT_EQ(rows.size(), 6000);
                  for (size_t row = 0; row < rows.size(); ++row)
                    ASSERT_TRUE(text_of(rows[row].second) == value_of(row));
                }).succeeds());
  }
}

TEST_F(DropIn, ValuesAndKeysAreAlignedAsInLmdb) {
  const auto misses = [](const MDB_val& bytes, size_t unit) {
    return reinterpret_cast<uintptr_t>(bytes.mv_data) % unit;
  };
  MDB_txn* txn = begin();
  for (size_t row = 0; row < 32; ++row) {
    const std::string text = key_of(row);
    MDB_val key = to_lmdb(text);
    MDB_val value{4096 + row, nullptr};
    ASSERT_EQ(mdb_put(txn, dbi, &key, &value, MDB_RESERVE), 0);
    EXPECT_EQ(misses(value, 16), 0);
  }
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  txn = begin(MDB_RDONLY);
  for (const auto& [key, value] : scan(txn)) EXPECT_EQ(misses(key, 2) + misses(value, 16), 0);
  mdb_txn_abort(txn);
}

TEST_F(DropIn, ALongTransactionDoesNotCopyTheSameRowsForever) {
  load(3000);
  MDB_txn* reader = begin(MDB_RDONLY);
  scan(reader);
  const auto second = scan(reader);
  const auto third = scan(reader);
  for (size_t row = 0; row < third.size(); ++row) {
    ASSERT_EQ(third[row].second.mv_data, second[row].second.mv_data);
    ASSERT_EQ(get(reader, key_of(row)).data(), second[row].second.mv_data);
    ASSERT_EQ(text_of(third[row].second), value_of(row));
  }
  mdb_txn_abort(reader);
}

TEST_F(DropIn, WhatIsUnsupportedIsRefusedAndCannotBeIgnored) {
  MDB_txn* txn = begin();
  MDB_dbi other = 0;
  EXPECT_EQ(mdb_dbi_open(txn, "d", MDB_CREATE | MDB_DUPSORT, &other), MDB_INCOMPATIBLE);
  EXPECT_THAT(mdb_strerror(MDB_INCOMPATIBLE), HasSubstr("sorted duplicates"));
  EXPECT_EQ(put(txn, "k", "v"), 0);
  EXPECT_EQ(mdb_set_compare(txn, dbi, [](const MDB_val*, const MDB_val*) { return 0; }), MDB_INCOMPATIBLE);
  EXPECT_EQ(mdb_txn_commit(txn), MDB_BAD_TXN);
  txn = begin();
  EXPECT_EQ(put(txn, "l", "v"), EINVAL);
  ASSERT_EQ(mdb_dbi_open(txn, nullptr, 0, &dbi), 0);
  EXPECT_EQ(get(txn, "k"), "absent");
  mdb_txn_abort(txn);
  EXPECT_EQ(open(folder.path(), MDB_FIXEDMAP), MDB_INCOMPATIBLE);
}

TEST_F(DropIn, KeyOrdersLastAcrossReopening) {
  MDB_txn* txn = begin();
  ASSERT_EQ(mdb_dbi_open(txn, nullptr, MDB_REVERSEKEY, &dbi), 0);
  for (const char* key : {"az", "za"}) put(txn, key, "");
  MDB_dbi named = 0;
  ASSERT_EQ(mdb_dbi_open(txn, "om", MDB_CREATE | MDB_INTEGERKEY, &named), 0);
  ASSERT_EQ(mdb_txn_commit(txn), 0);

  ASSERT_EQ(open(folder.path(), MDB_RDONLY), 0);
  txn = begin(MDB_RDONLY);
  std::string keys;
  for (const auto& [key, value] : scan(txn)) keys += text_of(key);
  EXPECT_EQ(keys, "zaomaz");
  EXPECT_EQ(mdb_dbi_open(txn, "om", MDB_REVERSEKEY, &named), MDB_INCOMPATIBLE);
  unsigned flags = 0;
  ASSERT_EQ(mdb_dbi_open(txn, "om", 0, &named), 0);
  EXPECT_EQ(mdb_dbi_flags(txn, named, &flags), 0);
  EXPECT_EQ(flags, MDB_INTEGERKEY);
  mdb_txn_abort(txn);
}

TEST_F(DropIn, AHandleFollowsItsNameWhenAnotherEnvironmentRecreatesIt) {
  const auto create_with = [&](std::string_view value, bool drop_first) {
    MDB_txn* txn = begin();
    ASSERT_EQ(mdb_dbi_open(txn, "d", MDB_CREATE, &dbi), 0);
    if (drop_first) mdb_drop(txn, dbi, 1);
    ASSERT_EQ(mdb_dbi_open(txn, "d", MDB_CREATE, &dbi), 0);
    put(txn, "k", value);
    ASSERT_EQ(mdb_txn_commit(txn), 0);
  };
  create_with("old", false);
  MDB_env* first = std::exchange(env, nullptr);
  ASSERT_EQ(open(folder.path()), 0);
  create_with("new", true);
  mdb_env_close(std::exchange(env, first));

  MDB_txn* txn = begin(MDB_RDONLY);
  EXPECT_EQ(get(txn, "k"), "new");
  mdb_txn_abort(txn);
}

TEST_F(DropIn, AKilledWriterAndReaderLeaveNothingBehind) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    begin(MDB_RDONLY);
    put(begin(), "k", "never committed");
    raise(SIGKILL);
  }
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  MDB_txn* txn = begin();
  EXPECT_EQ(get(txn, "k"), "absent");
  EXPECT_EQ(mdb_txn_commit(txn), 0);
  MDB_envinfo info{};
  EXPECT_EQ(mdb_env_info(env, &info), 0);
  EXPECT_EQ(info.me_numreaders, 0);
}

TEST_F(DropIn, WritersTakeTurnsAndReadersSeeEachCommitAtOnce) {
  constexpr int writers = 4;
  constexpr int commits_each = 100;
  const auto count = [&](MDB_txn* txn) { return std::atoi(std::string(get(txn, "n")).c_str()); };
  std::vector<std::jthread> threads(writers);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int commit = 0; commit < commits_each; ++commit) {
        MDB_txn* txn = begin();
        const int next = count(txn) + 1;
        EXPECT_EQ(mdb_txn_id(txn), next);
        put(txn, "n", std::to_string(next));
        EXPECT_EQ(mdb_txn_commit(txn), 0);
        txn = begin(MDB_RDONLY);
        EXPECT_GE(count(txn), next);
        mdb_txn_abort(txn);
      }
    });
  }
  threads.clear();
  MDB_txn* txn = begin(MDB_RDONLY);
  EXPECT_EQ(count(txn), writers * commits_each);
  mdb_txn_abort(txn);
}

TEST_F(DropIn, AReaderBegunUnderTheWriteLockSeesEveryEarlierCommit) {
  Child writer([&] {
    MDB_txn* txn = begin();
    put(txn, "k", "ordered");
    calls.on_write = [](const void*, size_t, off_t) { raise(SIGSTOP); };
    mdb_txn_commit(txn);
  });
  ASSERT_TRUE(writer.stops());
  MDB_txn* txn = begin();
  EXPECT_EQ(get(txn, "k"), "ordered");
  EXPECT_EQ(look_up("k"), "ordered");
  mdb_txn_abort(txn);
}

TEST_F(DropIn, OpeningDoesNotWaitForAWriter) {
  MDB_txn* txn = begin();
  MDB_env* first = std::exchange(env, nullptr);
  EXPECT_EQ(open(folder.path()), 0);
  mdb_txn_abort(txn);
  mdb_env_close(first);
}

TEST_F(DropIn, AWriteCursorCanBeClosedAfterItsTransactionAndEnvironment) {
  MDB_txn* txn = begin();
  MDB_cursor* cursor = nullptr;
  ASSERT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  ASSERT_EQ(open(folder.path()), 0);
  EXPECT_EQ(mdb_cursor_get(cursor, nullptr, nullptr, MDB_FIRST), EINVAL);
  mdb_cursor_close(cursor);
}

TEST_F(DropIn, AFullMapTakesRowsAgainAfterDeletesAndAnotherProcessLearnsOfItsGrowth) {
  const TempDir small;
  map_bytes = 80 * 4096;  // a row takes four pages
  ASSERT_EQ(open(small.path()), 0);
  load(19);
  MDB_txn* txn = begin();
  EXPECT_EQ(put(txn, "one more", value_of(0)), MDB_MAP_FULL);
  EXPECT_EQ(mdb_txn_commit(txn), MDB_BAD_TXN);
  txn = begin();
  const std::string first = key_of(0);
  MDB_val key = to_lmdb(first);
  EXPECT_EQ(mdb_del(txn, dbi, &key, nullptr), 0);
  EXPECT_EQ(put(txn, "one more", value_of(0)), 0);
  EXPECT_EQ(mdb_txn_commit(txn), 0);

  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(mdb_env_set_mapsize(env, 1 << 20), 0);
                store("and another", value_of(0));
              }).succeeds());
  EXPECT_EQ(mdb_txn_begin(env, nullptr, MDB_RDONLY, &txn), MDB_MAP_RESIZED);
  EXPECT_EQ(mdb_txn_begin(env, nullptr, 0, &txn), MDB_MAP_RESIZED);
  ASSERT_EQ(mdb_env_set_mapsize(env, 0), 0);
  EXPECT_EQ(info().me_mapsize, 1 << 20);
  EXPECT_EQ(look_up("and another"), value_of(0));
}

TEST_F(DropIn, AWriterCanAdoptTheMapOfACommitWhoseFlushIsLate) {
  const TempDir small;
  map_bytes = 1 << 20;
  ASSERT_EQ(open(small.path()), 0);
  store("first", std::string(960 << 10, 'f'));
  Child grower([&] {
    ASSERT_EQ(mdb_env_set_mapsize(env, 64 << 20), 0);
    MDB_txn* const txn = begin();
    put(txn, "more", std::string(100 << 10, 'm'));
    calls.on_sync = [own = gettid()](int /*descriptor*/) {
      if (gettid() == own) raise(SIGSTOP);
    };
    mdb_txn_commit(txn);
  });
  ASSERT_TRUE(grower.stops());
  MDB_txn* txn = nullptr;
  ASSERT_EQ(mdb_txn_begin(env, nullptr, 0, &txn), MDB_MAP_RESIZED);
  ASSERT_EQ(mdb_env_set_mapsize(env, 0), 0);
  ASSERT_EQ(mdb_txn_begin(env, nullptr, 0, &txn), 0);
  mdb_txn_abort(txn);
}

TEST_F(DropIn, AProgramNeverGetsTheChanceToDeleteAFileInLmdbsFormat) {
  mdb_env_close(std::exchange(env, nullptr));
  const std::string path = folder.file("other");
  for (const size_t offset : {12, 16, 24}) {
    const std::string contents = std::string(offset, '\0') + "\xDE\xC0\xEF\xBE" + std::string(8192, 'x');
    std::ofstream(path) << contents;
    for (const unsigned flags : {0, MDB_RDONLY, MDB_FIXEDMAP}) {
      const auto open_or_delete = [&] {
        if (open(path, MDB_NOSUBDIR | flags) != 0) std::filesystem::remove(path);
      };
      EXPECT_EXIT(open_or_delete(), testing::ExitedWithCode(78), "wharf load");
      EXPECT_EQ(contents_of(path), contents);
    }
  }
}

TEST_F(DropIn, OnlyAFileThatIsNobodysDatabaseIsCalledInvalid) {
  const std::string path = folder.file("other");
  const auto open_with = [&](const std::string& start) {
    const std::string contents = start + std::string(8192, 'x');
    std::ofstream(path) << contents;
    const int code = open(path, MDB_NOSUBDIR);
    EXPECT_EQ(contents_of(path), contents);
    return code;
  };
  mdb_env_close(std::exchange(env, nullptr));
  EXPECT_EQ(open_with(contents_of(folder.file("data.mdb")).substr(0, 8) + "a later version"), ENOTSUP);
  EXPECT_EQ(open_with("text"), MDB_INVALID);
}

TEST_F(DropIn, AFileThatHasLostItsHeaderIsNotCalledInvalid) {
  const TempDir crashed;
  store("k", "v");
  for (const char* name : {"data.mdb", "data.mdb-commits"})
    std::filesystem::copy(folder.file(name), crashed.file(name));
  mdb_env_close(std::exchange(env, nullptr));
  for (const std::string& place : {folder.path(), crashed.path()}) {
    std::fstream(place + "/data.mdb") << std::string(512, '\0');
    const std::string contents = contents_of(place + "/data.mdb");
    EXPECT_EQ(open(place), MDB_CORRUPTED);
    EXPECT_THAT(mdb_strerror(MDB_CORRUPTED), HasSubstr("salvage"));
    EXPECT_EQ(contents_of(place + "/data.mdb"), contents);
  }
}

TEST_F(DropIn, TheDescriptorShowsEachCommitsTimeAndCanBeLockedUnderNoLock) {
  constexpr std::array<timespec, 2> long_ago{{{1000, 0}, {1000, 0}}};
  for (const unsigned flags : {0, MDB_NOLOCK}) {
    ASSERT_EQ(open(folder.path(), flags), 0);
    for (const char* value : {"first", "soon after"}) {
      ASSERT_EQ(futimens(descriptor(), long_ago.data()), 0);
      store("k", value);
      EXPECT_GT(status().st_mtime, 1000);
    }
  }
  struct flock whole {};
  whole.l_type = F_WRLCK;
  EXPECT_EQ(fcntl(descriptor(), F_SETLK, &whole), 0);
  store("k", "under the lock");
}

// Programs take a descriptor with no link for a sign that their database has been replaced.
TEST_F(DropIn, AfterAnUpgradeTheDescriptorIsTheNewFiles) {
  std::filesystem::copy_file(FIXTURES_FOLDER "/format-1/closed.db", folder.file("old"));
  ASSERT_EQ(open(folder.file("old"), MDB_NOSUBDIR), 0);
  EXPECT_EQ(status().st_nlink, 1U);
}

TEST_F(DropIn, FilesThatAreInTheWayAreLeftAlone) {
  const TempDir target;
  const std::string path = target.file("map");
  std::ofstream(path + "-lock") << "mine";
  std::filesystem::create_symlink(path + "-lock", path + "-wharf-lock");
  std::filesystem::create_symlink(target.file("nothing"), target.file("copy"));
  const auto written = std::filesystem::last_write_time(path + "-lock") - std::chrono::hours(1);
  std::filesystem::last_write_time(path + "-lock", written);
  for (const unsigned flags : {0, MDB_NOLOCK}) {
    ASSERT_EQ(open(path, MDB_NOSUBDIR | flags), 0);
    store("k", "v");
  }
  int number = -1;
  EXPECT_EQ(mdb_env_get_fd(env, &number), ELOOP);
  EXPECT_EQ(mdb_env_copy(env, (path + "-lock").c_str()), EEXIST);
  EXPECT_EQ(mdb_env_copy(env, target.file("copy").c_str()), EEXIST);
  EXPECT_TRUE(std::filesystem::is_symlink(target.file("copy")));
  EXPECT_EQ(contents_of(path + "-lock"), "mine");
  EXPECT_EQ(std::filesystem::last_write_time(path + "-lock"), written);
  mdb_env_close(std::exchange(env, nullptr));
}

TEST_F(DropIn, ACloseThatLeavesTheLogSaysSo) {
  store("k", "v");
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit no_room{1000, before.rlim_max};
  testing::internal::CaptureStderr();
  setrlimit(RLIMIT_FSIZE, &no_room);
  mdb_env_close(std::exchange(env, nullptr));
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_NE(testing::internal::GetCapturedStderr().find("still needs its log"), std::string::npos);
  ASSERT_EQ(open(folder.path()), 0);
  EXPECT_EQ(look_up("k"), "v");
}

TEST_F(DropIn, ACopyPutInPlaceOpensWithItsOwnRows) {
  const TempDir copy;
  store("k", "copied");
  ASSERT_EQ(mdb_env_copy(env, copy.path().c_str()), 0);
  store("k", "later");
  mdb_env_close(std::exchange(env, nullptr));
  std::filesystem::rename(copy.file("data.mdb"), folder.file("data.mdb"));
  ASSERT_EQ(open(folder.path()), 0);
  EXPECT_EQ(look_up("k"), "copied");
  store("k", "newest");
}

TEST_F(DropIn, AfterARenameOverItAnOldReaderKeepsItsRowsAndItsDescriptorHasNoLink) {
  for (const unsigned flags : {0, MDB_NOLOCK}) {
    const TempDir place;
    for (const char* name : {"old", "new"}) {
      ASSERT_EQ(open(place.file(name), MDB_NOSUBDIR | flags), 0);
      store("k", name);
    }
    ASSERT_EQ(open(place.file("old"), MDB_NOSUBDIR | MDB_RDONLY | flags), 0);
    EXPECT_EQ(status().st_nlink, 1);
    std::filesystem::rename(place.file("new"), place.file("old"));

    MDB_env* old_reader = std::exchange(env, nullptr);
    ASSERT_EQ(open(place.file("old"), MDB_NOSUBDIR | flags), 0);
    EXPECT_EQ(look_up("k"), "new");
    EXPECT_EQ(status().st_nlink, 1);
    mdb_env_close(std::exchange(env, old_reader));
    EXPECT_EQ(look_up("k"), "old");
    EXPECT_EQ(status().st_nlink, 0);
    mdb_env_close(std::exchange(env, nullptr));
  }
}

TEST_F(DropIn, AnEnvironmentDeletedWhileNewIsTemporaryAndOneWithCommitsTakesNoMore) {
  const TempDir temporary;
  EXPECT_TRUE(Child([&] {
                setenv("TMPDIR", temporary.path().c_str(), 1);
                for (const bool used : {false, true}) {
                  const std::string path = folder.file("short-lived");
                  std::filesystem::create_directory(path);
                  ASSERT_EQ(open(path), 0);
                  if (used) store("k", "kept");
                  std::filesystem::remove_all(path);
                  MDB_txn* txn = nullptr;
                  int code = mdb_txn_begin(env, nullptr, 0, &txn);
                  if (code == 0) {
                    put(txn, "k", "temporary");
                    code = mdb_txn_commit(txn);
                  }
                  EXPECT_EQ(code, used ? ENOTSUP : 0);
                  EXPECT_EQ(look_up("k"), used ? "kept" : "temporary");
                }
              }).succeeds());
  EXPECT_TRUE(std::filesystem::is_empty(temporary.path()));
}

TEST_F(DropIn, ACopyThatCouldNotBeClosedFailsAndLeavesNothing) {
  mdb_env_close(std::exchange(env, nullptr));
  const TempDir target;
  EXPECT_TRUE(Child([&] {
                ASSERT_EQ(open(folder.path()), 0);
                MDB_txn* txn = begin();
                put(txn, "k", "v");
                ASSERT_EQ(mdb_txn_commit(txn), 0);
                calls.on_write = [marks = 0](const void*, size_t, off_t offset) mutable {
                  constexpr off_t closed_mark = 64;  // which creation writes first
                  if (offset == closed_mark && ++marks == 2) calls.next_write_error = EIO;
                };
                EXPECT_EQ(mdb_env_copy(env, target.path().c_str()), EIO);
                mdb_env_close(env);
              }).succeeds());
  EXPECT_TRUE(std::filesystem::is_empty(target.path()));
}

TEST_F(DropIn, AFailedCommitKeepsItsCause) {
  store("earlier", std::string(20'000, 'x'));
  MDB_txn* txn = begin();
  put(txn, "k", "v");
  std::optional<FailingWrites> failing(std::in_place);
  const int code = mdb_txn_commit(txn);
  failing.reset();
  EXPECT_THAT(mdb_strerror(code), HasSubstr("data.mdb"));
}

TEST_F(DropIn, AReadAfterACommitThatFailedToFlushSettlesItOrFails) {
  // This outgrows the log's first zeros, so that the write that fails is a flush.
  store("earlier", std::string(20'000, 'x'));
  store("k", "old");
  MDB_txn* txn = begin();
  put(txn, "k", "new");
  std::optional<FailingWrites> failing(std::in_place);
  const int committed = mdb_txn_commit(txn);
  const int began = mdb_txn_begin(env, nullptr, MDB_RDONLY, &txn);
  failing.reset();
  EXPECT_EQ(committed, EIO);
  EXPECT_EQ(began, EIO);
  EXPECT_EQ(look_up("k"), "new");
}

// The earlier commit is ordered, and no flush can succeed. So whatever waits for that commit fails.
TEST_F(DropIn, AWriterBeginsBeforeTheLastFlushEndsButIsToldNothingThatIsNotDurable) {
  store("earlier", std::string(20'000, 'x'));
  store("k", "old");
  Child earlier([&] {
    MDB_txn* txn = begin();
    put(txn, "k", "new");
    const FailingWrites failing;
    EXPECT_EQ(mdb_txn_commit(txn), EIO);
    raise(SIGSTOP);
  });
  const FailingWrites failing;
  ASSERT_TRUE(earlier.stops());
  MDB_txn* const txn = begin();
  EXPECT_EQ(put(txn, "l", "blind"), 0);
  MDB_val key = to_lmdb("k"), value{};
  MDB_cursor* cursor = nullptr;
  MDB_stat stat{};
  EXPECT_EQ(mdb_get(txn, dbi, &key, &value), EIO);
  EXPECT_EQ(mdb_del(txn, dbi, &key, nullptr), EIO);
  EXPECT_EQ(put(txn, "k", "", MDB_NOOVERWRITE), EIO);
  EXPECT_EQ(put(txn, "k", "any", MDB_RESERVE), EIO);
  EXPECT_EQ(put(txn, "z", "", MDB_APPEND), EIO);
  EXPECT_EQ(mdb_stat(txn, dbi, &stat), EIO);
  EXPECT_EQ(mdb_cursor_open(txn, dbi, &cursor), 0);
  EXPECT_EQ(mdb_cursor_get(cursor, &key, &value, MDB_FIRST), EIO);
  MDB_txn* reader = nullptr;
  EXPECT_EQ(mdb_txn_begin(env, nullptr, MDB_RDONLY, &reader), EIO);
  mdb_txn_abort(txn);
  EXPECT_EQ(look_up("k"), "old");
}

TEST_F(DropIn, AFlippedByteIsReportedAndNotServed) {
  MDB_txn* txn = begin();
  put(txn, "k", "a value to damage");
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  mdb_env_close(std::exchange(env, nullptr));
  std::fstream file(folder.file("data.mdb"), std::ios::in | std::ios::out | std::ios::binary);
  const std::string contents{std::istreambuf_iterator<char>(file), {}};
  file.seekp(static_cast<std::streamoff>(contents.find("to damage"))).put('T').flush();

  ASSERT_EQ(open(folder.path()), 0);
  txn = begin(MDB_RDONLY);
  MDB_val key = to_lmdb("k");
  MDB_val value{};
  EXPECT_EQ(mdb_get(txn, dbi, &key, &value), MDB_CORRUPTED);
  mdb_txn_abort(txn);
}

}  // namespace
}  // namespace wharf::test
