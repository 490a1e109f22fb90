// Wharf in a process that gets signals, its own or the kernel's.
#include <sys/time.h>

#include <fstream>

#include "api/fixture.h"
#include "platform/file.h"
#include "platform/process.h"

namespace wharf::test {
namespace {

using Signals = TinyApi;

TEST_F(Signals, ABackgroundThreadSurvivesReadingATruncatedFile) {
  Child child([&] {
    const auto file = platform::File::open(path() + "-cut", platform::Access::create);
    file.value().write(0, std::string(8192, 'x'));
    const platform::Mapping mapping = file.value().map(8192, platform::Access::read);
    file.value().truncate(0);
    const platform::Thread thread([&] { EXPECT_EQ(mapping.data()[4096], 0); });
  });
  EXPECT_TRUE(child.succeeds());
}

// The truncation stands in for a read that the disk fails once.
TEST_F(Signals, AHandleReadsTheLogAgainAfterABusError) {
  instrumented::always_choose("log.map");
  put("key", "value");
  Database reader = Database::open(path(), {.read_only = true});
  const std::string log_path = path() + "-commits";
  std::ifstream original(log_path);
  const std::string log(std::istreambuf_iterator<char>(original), {});
  std::filesystem::resize_file(log_path, 0);
  EXPECT_THAT([&] { return reader.snapshot().get(table_, "key"); }, FailsWith(Errc::corrupt));
  std::ofstream(log_path, std::ios::in) << log;
  EXPECT_EQ(reader.snapshot().get(table_, "key"), "value");
}

TEST_F(Signals, AFastTimerBreaksNoCall) {
  const Rows rows = numbered_rows(2000, 3000);
  Child child([&] {
    struct sigaction action {};  // without SA_RESTART
    action.sa_handler = [](int) {};
    sigaction(SIGALRM, &action, nullptr);
    const itimerval timer{{0, 200}, {0, 200}};
    setitimer(ITIMER_REAL, &timer, nullptr);
    Database database = Database::open(path() + "-timed");
    const Table table = database.table("main");
    database.update([&](Transaction& transaction) { put_all(transaction, table, rows); });
    database.checkpoint();
    Snapshot snapshot = database.snapshot();
    EXPECT_TRUE(rows_of(snapshot, table) == rows);
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf::test
