// What the log costs a program that opens a database, commits once and leaves.
#include <fstream>

#include "operations/fixture.h"

namespace wharf::test {
namespace {

class BriefSession : public testing::Test {
 protected:
  void SetUp() override {
    if (!fs::exists("/proc/self/io")) GTEST_SKIP() << "this kernel counts no reads and writes";
    Database database = Database::open(path_);
    commit(database);
  }

  static void commit(Database& database) {
    database.update([](Transaction& change) { change.add(change.create_table("t"), "visits", 1); });
  }

  static uint64_t counter(const std::string& name) {
    std::ifstream counters("/proc/self/io");
    uint64_t count = 0;
    for (std::string word; counters >> word >> count && word != name;) continue;
    return count;
  }

  TempDir dir_;
  std::string path_ = dir_.file();
};

TEST_F(BriefSession, WritesFewZeros) {
  const uint64_t before = counter("wchar:");
  Database database = Database::open(path_);
  commit(database);
  database.close();
  EXPECT_LT(counter("wchar:") - before, 256U << 10);
}

TEST_F(BriefSession, ThatCrashedHasItsLogReadOnlyOnce) {
  crash_after(path_, {}, commit);
  const uint64_t log_bytes = fs::file_size(path_ + "-commits"), before = counter("rchar:");
  const Database database = Database::open(path_);
  EXPECT_LT(counter("rchar:") - before, log_bytes + Geometry().segment_bytes);
}

}  // namespace
}  // namespace wharf::test
