// Unusual things that applications do with their threads and children.
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "operations/fixture.h"
#include "platform/process.h"
#include "support/cancel.h"

namespace wharf::test {
namespace {

class Application : public testing::Test {
 protected:
  static void in_child(const std::function<void()>& body) { EXPECT_TRUE(Child(body).succeeds()); }

  static void with_signals_blocked(const std::function<void()>& body) {
    std::thread([&] {
      sigset_t all;
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      body();
    }).join();
  }

  // True if the thread ended by being cancelled.
  static bool ends_cancelled(std::function<void()> body) {
    const auto run = [](void* function) -> void* {
      (*static_cast<std::function<void()>*>(function))();
      return nullptr;
    };
    pthread_t thread{};
    void* result = nullptr;
    return pthread_create(&thread, nullptr, run, &body) == 0 && pthread_join(thread, &result) == 0 &&
           result == PTHREAD_CANCELED;
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  Contents rows_ = {{"t", numbered_rows(300, 200)}};
};

TEST_F(Application, AThreadThatBlocksAllSignalsGetsAnErrorFromALogThatWasCutShort) {
  in_child([&] {
    instrumented::always_choose("log.map");
    Database reader = Database::open(path_, tiny_options());
    const Database writer = Database::open(path_, tiny_options());
    put_rows(writer, "t", {{"key", "value"}});
    fs::resize_file(path_ + "-commits", 0);
    with_signals_blocked(
        [&] { EXPECT_THAT([&] { contents_of(reader.snapshot()); }, FailsWith(Errc::corrupt)); });
  });
}

TEST_F(Application, AChildMadeWithoutForkHandlersIsLikeAnyOther) {
  in_child([&] {
    std::optional<Database> database = Database::open(path_);
    put_rows(*database, "t", rows_["t"]);
    std::optional<Snapshot> snapshot = database->snapshot();
    const auto child = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
    ASSERT_GE(child, 0);
    if (child == 0) {
      EXPECT_THAT([&] { return snapshot->find_table("t"); }, FailsWith(Errc::invalid_argument, "fork"));
      snapshot.reset();
      EXPECT_TRUE(contents_of(database->snapshot()) == rows_);
      database.reset();
      _exit(HasFailure() ? 1 : 0);
    }
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
    EXPECT_EQ(Database::open(path_).attachments().size(), 2);  // so the parent has kept its locks
  });
}

TEST_F(Application, ACancelledThreadFinishesEachCallFirst) {
  in_child([&] {
    bool finished = false;
    EXPECT_TRUE(ends_cancelled([&] {
      pthread_cancel(pthread_self());
      {
        Database database = Database::open(path_, tiny_options());
        put_rows(database, "t", rows_["t"]);
        database.checkpoint();
        std::ignore = wait_for_change(database, database.table("t"), {}, database.snapshot().position(),
                                      std::chrono::milliseconds(5));
        backup(database, dir_.file("backup"), {.pace = {.bytes_per_second = 1 << 20}});
        compact(database);
      }
      restore({dir_.file("backup")}, dir_.file("restored"));
      salvage(path_, dir_.file("salvaged"));
      finished = true;
      cancellation_point();
    }));
    EXPECT_TRUE(finished);
    for (const std::string& path : {path_, dir_.file("restored"), dir_.file("salvaged")})
      EXPECT_TRUE(contents_of(path) == rows_);
  });
}

TEST_F(Application, AThreadCancelledInItsOwnTransactionBodyCommitsNothing) {
  in_child([&] {
    Database database = Database::open(path_);
    put_rows(database, "t", rows_["t"]);
    const Table table = database.table("t");
    EXPECT_TRUE(ends_cancelled([&] {
      database.update([&](Transaction& transaction) {
        transaction.put(table, "half", "done");
        pthread_cancel(pthread_self());
        cancellation_point();
      });
    }));
    EXPECT_TRUE(contents_of(database.snapshot()) == rows_);
    EXPECT_EQ(database.attachments().at(0).snapshots, 0);
  });
}

// Its thread has the same addresses, and in a new namespace may have the same process id.
TEST_F(Application, AForkedChildsThreadHasATagOfItsOwn) {
  const uint64_t tag = platform::thread_tag();
  EXPECT_EQ(platform::thread_tag(), tag);
  in_child([&] { EXPECT_NE(platform::thread_tag(), tag); });
  std::thread([&] { EXPECT_NE(platform::thread_tag(), tag); }).join();
}

}  // namespace
}  // namespace wharf::test
