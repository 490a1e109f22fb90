// How much log it takes to start a sweep.
#include <gtest/gtest.h>

#include "api/state.h"
#include "checkpoint/load.h"
#include "handle/handle.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

// A new session on a database that is large enough for the widest window.
class WindowTest : public testing::Test {
 protected:
  static constexpr uint64_t widest = 4 << 20;

  WindowTest() {
    put(120, 40'000);
    database_.close();
    database_ = open();
  }

  Database open() const {
    return Database::open(dir_.file(),
                          {.geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = widest}});
  }
  Load load() { return current_load(Database::State::engine_behind(database_).handle().log()); }

  // No sweep falls behind, however busy the machine is.
  void put(int count, size_t bytes) {
    for (int key = 0; key < count; ++key) {
      database_.update([&](Transaction& change) {
        change.put(change.create_table("t"), concat(bytes, "-", key), std::string(bytes, 'v'));
      });
      if (pace(load()).due) database_.checkpoint();
    }
  }

  test::TempDir dir_;
  Database database_ = open();
};

TEST_F(WindowTest, SmallCommitsWidenItSlowly) {
  const uint64_t first = load().window;
  put(600, 10);
  EXPECT_GT(load().window, first);
  EXPECT_LT(load().window, widest / 3);
}

TEST_F(WindowTest, LargeCommitsWidenItAtOnce) {
  put(80, 70'000);
  EXPECT_GE(load().window, widest);
}

// What it logs would take over twice the bound, and the log's cap is far above both.
TEST_F(WindowTest, StopsWideningAndBoundsTheLogBesideALongReader) {
  Snapshot reader = database_.snapshot();
  put(450, 70'000);
  EXPECT_LE(load().window, widest * 5 / 4);
  EXPECT_LE(std::filesystem::file_size(concat(dir_.file(), "-commits")), log_copies * 3 * widest);
  EXPECT_EQ(reader.get(database_.table("t"), "70000-0"), std::nullopt);
}

}  // namespace
}  // namespace wharf
