// Whatever befalls the "-shm" file, at whatever step: each call is right or an error, and no commit is lost.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/mappings.h"
#include "shared/layout.h"

namespace wharf::test {
namespace {

enum class Mishap { cut, cut_and_regrown, older_copy_put_back, zeros, garbage, own_stores_fail };

constexpr uint64_t rounds = 6;

// Some rounds commit in one record, and others as a large transaction.
Rows rows_of_round(uint64_t round) {
  Rows rows = numbered_rows(30, round % 3 == 2 ? 900 : 20, round * 100);
  rows["round"] = std::to_string(round);
  return rows;
}

class SharedMemory : public testing::TestWithParam<Mishap> {
 protected:
  struct Progress {
    std::atomic<uint64_t> steps;
    uint64_t committed;
    bool next_in_doubt;
  };

  void befall(const std::string& older_copy) const {
    const std::string path = path_ + "-shm";
    if (!fs::exists(path)) return;  // the last close has deleted it
    const size_t size = fs::file_size(path);
    switch (GetParam()) {
      case Mishap::cut:
        return fs::resize_file(path, 0);
      case Mishap::cut_and_regrown:
        fs::resize_file(path, 4096);
        return fs::resize_file(path, size);
      case Mishap::older_copy_put_back:
        return write_file(path, older_copy);
      case Mishap::zeros:
        return overwrite(path, 0, std::string(size, '\0'));
      case Mishap::garbage:
        return overwrite(path, 0, patterned(size, progress_->steps));
      case Mishap::own_stores_fail:
        for (const std::span<char> mapping : mappings_of(path)) {
          const int empty = memfd_create("empty", 0);
          // Not mmap(), which ThreadSanitizer takes for a store that races with the engine's threads.
          ASSERT_NE(syscall(SYS_mmap, mapping.data(), mapping.size(), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_FIXED, empty, 0L),
                    -1);
        }
    }
  }

  void run_round(Database& database, uint64_t round) const {
    Snapshot before = database.snapshot();
    const Table table = before.find_table("t").value();
    try {
      database.update([&](Transaction& transaction) { put_all(transaction, table, rows_of_round(round)); });
    } catch (const Error& error) {
      progress_->next_in_doubt = error.code() == Errc::outcome_unknown;
      throw;
    }
    progress_->committed = round;
    if (round % 2 == 0) database.checkpoint();
    EXPECT_TRUE(rows_of(before, table) == rows_of_round(round - 1));
    EXPECT_TRUE(contents_of(database.snapshot())["t"] == rows_of_round(round));
  }

  void work_with_mishap_at(uint64_t fatal_step) const {
    std::string older_copy;
    std::atomic<bool> counting = false;
    instrumented::on_step([&](std::string_view) {
      if (counting && progress_->steps++ == fatal_step) befall(older_copy);
    });
    Database database = Database::open(path_, tiny_options());
    older_copy = read_file(path_ + "-shm");
    counting = true;
    try {
      for (uint64_t round = 1; round <= rounds; ++round) run_round(database, round);
    } catch (const Error& error) {
      EXPECT_THAT(error.code(), testing::AnyOf(Errc::io, Errc::outcome_unknown)) << error.what();
      EXPECT_THAT(error.what(), testing::HasSubstr("-shm"));
      EXPECT_THAT([&] { return database.snapshot(); }, FailsWith(Errc::io, "close every handle"));
    }
  }

  void recover_with_mishap_at(uint64_t fatal_step, const char* choice, const std::string& older_copy) const {
    std::atomic<bool> counting = false;
    instrumented::always_choose(choice);
    instrumented::on_step([&](std::string_view step) {
      if (counting && progress_->steps++ == fatal_step) befall(older_copy);
      if (step == "open.first") counting = true;
    });
    try {
      Database database = Database::open(path_, tiny_options());
      counting = false;
      EXPECT_TRUE(contents_of(database.snapshot())["t"] == rows_of_round(1));
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::io) << error.what();
    }
  }

  void expect_what_was_committed() const {
    const Database database = Database::open(path_, tiny_options());
    const Rows rows = contents_of(Database(database).snapshot())["t"];
    EXPECT_TRUE(rows == rows_of_round(progress_->committed) ||
                (progress_->next_in_doubt && rows == rows_of_round(progress_->committed + 1)))
        << "round " << rows.at("round") << " is there, and " << progress_->committed << " was committed";
    expect_sound(database);
  }

  std::string path_;
  Shared<Progress> progress_;
};

TEST_P(SharedMemory, AtAnyStepGivesAnErrorAndLosesNothing) {
  for (uint64_t step = 0; !HasFailure(); step += 1 + step / 100) {
    SCOPED_TRACE(testing::Message() << "at step " << step);
    const TempDir dir;
    path_ = dir.file();
    put_rows(Database::open(path_, tiny_options()), "t", rows_of_round(0));
    new (&*progress_) Progress{};
    // The session outlives a process whose own mapping failed.
    std::optional<Database> bystander;
    if (GetParam() == Mishap::own_stores_fail && step % 2 == 0)
      bystander = Database::open(path_, tiny_options());
    ASSERT_TRUE(Child([&] { work_with_mishap_at(step); }).succeeds());
    // An opener leaves alone a file that it cannot recognise, and asks for it to be moved.
    if (GetParam() == Mishap::zeros || GetParam() == Mishap::garbage) fs::remove(path_ + "-shm");
    expect_what_was_committed();
    if (progress_->steps <= step) return;  // it ended before that step
  }
}

TEST_P(SharedMemory, AtAnyStepOfARecoveryGivesAnErrorAndLosesNothing) {
  const TempDir crashed;
  crash_after(crashed.file(), tiny_options(), [&](Database& database) {
    put_rows(database, "t", rows_of_round(0));
    fs::copy_file(crashed.file() + "-shm", crashed.file("older"));
    put_rows(database, "t", rows_of_round(1));
  });
  const std::string older_copy = read_file(crashed.file("older"));
  for (const char* choice : {"", "open.without_reserve"}) {
    for (uint64_t step = 0; !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "at step " << step << " " << choice);
      const TempDir dir;
      path_ = dir.file();
      copy_database(crashed.file(), path_);
      new (&*progress_) Progress{.committed = 1};
      ASSERT_TRUE(Child([&] { recover_with_mishap_at(step, choice, older_copy); }).succeeds());
      fs::remove(path_ + "-shm");
      expect_what_was_committed();
      if (progress_->steps <= step) break;
    }
  }
}

std::string name_of(const testing::TestParamInfo<Mishap>& mishap) {
  constexpr std::array names = {"Cut",   "CutAndRegrown", "OlderCopyPutBack",
                                "Zeros", "Garbage",       "OwnStoresFail"};
  return names.at(mishap.index);
}

INSTANTIATE_TEST_SUITE_P(Mishap, SharedMemory,
                         testing::Values(Mishap::cut, Mishap::cut_and_regrown, Mishap::older_copy_put_back,
                                         Mishap::zeros, Mishap::garbage, Mishap::own_stores_fail),
                         name_of);

TEST(OlderSharedMemory, IsRefusedByANewcomerBesideAnIdleHandle) {
  for (const uint64_t commits : {1, 200}) {  // within one generation, and over many resets
    const TempDir dir;
    Rows rows = {{"key", "first"}};
    {
      const Database idle = Database::open(dir.file(), tiny_options());
      put_rows(idle, "t", rows);
      const std::string older_copy = read_file(dir.file() + "-shm");
      EXPECT_TRUE(Child([&] {
                    for (uint64_t left = commits; left-- > 0;)
                      put_rows(idle, "t", {{"key", patterned(200, left)}});
                  }).succeeds());
      rows["key"] = patterned(200, 0);
      overwrite(dir.file() + "-shm", 0, older_copy);
      EXPECT_THROW(contents_of(dir.file()), Error);
    }
    EXPECT_TRUE(contents_of(dir.file())["t"] == rows);
  }
}

// However short the time since the last answer.
TEST(FailedWriteBack, EndsTheVeryNextSnapshotOrReadOfAPage) {
  const TempDir dir;
  put_rows(Database::open(dir.file()), "t", numbered_rows(1000, 100));
  for (int round = 0; round < 10; ++round) {
    Database database = Database::open(dir.file(), {.read_only = true});
    const Table table = database.table("t");
    Snapshot snapshot = database.snapshot();
    calls.next_write_back_error = EIO;
    EXPECT_THAT([&] { round % 2 == 0 ? void(database.snapshot()) : void(snapshot.get(table, key_of(500))); },
                FailsWith(Errc::io, "-shm"));
  }
}

// The kernel does not tell a newcomer of a failure that someone has heard of, so this needs no failing disk.
TEST(FailedWriteBack, OfTheIndexAloneIsFoundByANewcomer) {
  const TempDir dir;
  const std::string shared = dir.file() + "-shm";
  {
    const Database idle = Database::open(dir.file(), tiny_options());
    put_rows(Database::open(dir.file()), "t", {{"key", "old"}});
    const std::string index = read_file(shared).substr(sizeof(SharedState), 4096);
    put_rows(Database::open(dir.file()), "t", {{"key", "new"}});
    overwrite(shared, sizeof(SharedState), index);
    EXPECT_THAT([&] { contents_of(dir.file()); }, FailsWith(Errc::io, "-shm"));
  }
  EXPECT_EQ(contents_of(dir.file())["t"]["key"], "new");
}

}  // namespace
}  // namespace wharf::test
