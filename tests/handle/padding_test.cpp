// What the padding and the second copy of the log cost.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "api/state.h"
#include "base/scope_exit.h"
#include "checkpoint/load.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

void put(Database& database, uint64_t key, size_t bytes) {
  database.update([&](Transaction& change) {
    change.put(change.create_table("t"), std::to_string(key % 500),
               std::string(bytes, static_cast<char>(key)));
  });
}

TEST(Padding, DoesNotBringCheckpointsSooner) {
  // Nonces take the place of some padding.
  instrumented::always_choose("commit.no_nonce");
  const ScopeExit restore([]() noexcept { instrumented::always_choose(nullptr); });
  constexpr uint64_t checkpoint_bytes = 256 << 10;
  const test::TempDir dir;
  Database database = Database::open(
      dir.file(), {.geometry = {.segment_bytes = 256 << 10, .checkpoint_bytes = checkpoint_bytes}});
  const Log& log = Database::State::engine_behind(database).handle().log();
  for (uint64_t key = 1; key < 100; ++key) put(database, key, 40'000);
  database.checkpoint();
  EXPECT_LT(current_load(log).window, checkpoint_bytes * 3 / 2);
  for (uint64_t key = 100; key < 300; ++key) put(database, key, 10);
  EXPECT_GT(current_load(log).window, checkpoint_bytes * 4);
}

TEST(LogCap, CountsBothCopiesEvenBelowSixWholeSegments) {
  constexpr uint32_t segment_bytes = 256 << 10;
  constexpr uint64_t cap = uint64_t{6} * segment_bytes;
  const test::TempDir dir;
  Database database =
      Database::open(dir.file(), {.log_bytes_max = cap, .geometry = {.segment_bytes = segment_bytes}});
  for (uint64_t key = 1; key < 250; ++key) put(database, key * 100, 20'000);
  struct stat log {};
  ASSERT_EQ(stat((dir.file() + "-commits").c_str(), &log), 0);
  // A slow thread may add a segment, so this counts those that the file has.
  const uint64_t segments =
      round_up(log.st_size, segment_stride(segment_bytes)) / segment_stride(segment_bytes);
  EXPECT_LE(log.st_blocks * 512 / segments, cap / 6 * 5 / 4);
}

}  // namespace
}  // namespace wharf
