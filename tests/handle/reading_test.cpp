#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "api/state.h"
#include "commit/rollback_watch.h"
#include "platform/instrumented/hooks.h"
#include "read/page_cache.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf {
namespace {

using test::TempDir;

// How much of the file this process has in its page tables.
uint64_t mapped_kib(const std::string& path) {
  std::ifstream maps("/proc/self/smaps");
  uint64_t total = 0;
  bool ours = false;
  for (std::string line; std::getline(maps, line);) {
    ours |= line.ends_with(path);
    if (line.starts_with("Rss:") && std::exchange(ours, false)) total += std::stoul(line.substr(4));
  }
  return total;
}

TEST(FrameTable, FindsWhatAMapWould) {
  std::vector<CachedFrame> frames(200);
  std::map<PageId, CachedFrame*> model;
  FrameTable table(1);
  std::mt19937 random(1);
  for (size_t step = 0; step < 20'000; ++step) {
    const size_t in_use = std::min(frames.size(), 1 + step / 50);
    table.reserve(in_use);
    CachedFrame& frame = frames[random() % in_use];
    if (std::exchange(frame.listed, false)) {
      table.erase(frame);
      model.erase(frame.id);
      ASSERT_EQ(table.find(frame.id), nullptr);
    }
    frame.id = random() % 100'000;
    frame.listed = model.emplace(frame.id, &frame).second;
    if (frame.listed) table.insert(frame);
    for (const auto& [id, listed] : model) ASSERT_EQ(table.find(id), listed);
  }
}

TEST(MainReader, ABurstOfReadsDoesNotMakeALaterSlowScanTakePageTables) {
  constexpr uint32_t pages = 8192;
  const TempDir dir;
  std::array<char, 4096> page{};
  const auto file = platform::File::open(dir.file(), platform::Access::create).value();
  for (PageId id = 0; id < pages; ++id) file.write(id * page.size(), page);
  const MainMapping mapping;
  MainReader reader(file, mapping, page.size());
  for (uint32_t count = 0; count < 4096; ++count) reader.read_block_quickly(count % 64, page);

  platform::sleep_for(200 * platform::millisecond);
  for (PageId id = 0; id < pages; ++id) {
    if (id % 128 == 0) platform::sleep_for(5 * platform::millisecond);
    reader.read_block_quickly(id, page);
  }
  EXPECT_LE(mapped_kib(dir.file()), 2 * 2048);  // the first stretch, and what faults map around it
}

// With every unusual path taken, a lane maps the whole file, and keeps the pages of values that it reads
// again.
class HungryLane : public testing::Test {
 protected:
  HungryLane() {
    put(std::string(value_bytes, 'a'));
    writer_.checkpoint();
    instrumented::take_unusual_paths(1);
  }
  ~HungryLane() override { instrumented::take_unusual_paths(0); }

  void put(Bytes value) {
    writer_.update([&](Transaction& transaction) { transaction.put(table_, "key", value); });
  }

  static constexpr size_t value_bytes = 100'000;
  TempDir dir_;
  Database writer_ = Database::open(dir_.file());
  Table table_ = writer_.table("rows");
};

TEST_F(HungryLane, NeverServesAKeptPageOfAnOldValue) {
  Database reader = Database::open(dir_.file());
  for (char letter = 'a'; letter < 'h'; ++letter) {
    for (int pass = 0; pass < 4; ++pass) {
      ASSERT_TRUE(reader.snapshot().get(table_, "key") == std::string(value_bytes, letter));
    }
    put(std::string(value_bytes, static_cast<char>(letter + 1)));
    if (letter % 2 == 0) writer_.checkpoint();
  }
  EXPECT_GT(mapped_kib(dir_.file()), 0);
}

// Any device that is added can bring such a sign. The commit must lie just where it was built, so a new generation sends it back.
TEST_F(HungryLane, CommitsAfterASignOfARollback) {
  renew_epoch(Database::State::engine_behind(writer_).handle().log().region());
  put("later");
  EXPECT_EQ(writer_.snapshot().get(table_, "key"), "later");
}

TEST_F(HungryLane, ReportsDamageToAValueThatItHasReadOnce) {
  Database reader = Database::open(dir_.file());
  ASSERT_TRUE(reader.snapshot().get(table_, "key"));
  const auto file = platform::File::open(dir_.file(), platform::Access::write).value();
  std::string bytes(file.status().size, 0);
  file.read(0, bytes);
  file.write(bytes.rfind(std::string(4000, 'a')), std::string_view("b"));
  try {
    ADD_FAILURE() << reader.snapshot().get(table_, "key").value().size() << " bytes were served";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::corrupt);
  }
}

}  // namespace
}  // namespace wharf
