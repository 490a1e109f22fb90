// A process is stopped or killed exactly while it holds each role.
#include <algorithm>
#include <filesystem>

#include "log/second_copy.h"
#include "processes/bank.h"

namespace wharf::test {
namespace {

constexpr uint32_t teller_count = 3;

class Role : public Bank, public testing::WithParamInterface<const char*> {
 protected:
  // Forks first, while this process has no threads.
  uint32_t strike(int signal) {
    hire(teller_count);
    for (uint32_t teller = 0; teller < teller_count; ++teller) EXPECT_TRUE(commits_more(teller));
    set_trap(GetParam(), signal);
    return await_victim();
  }

  // Enough resets to reuse every offset that the victim knows, and to pass the cap if the log were pinned.
  void outlive(Database& database, uint32_t victim) {
    EXPECT_TRUE(log_resets(database, 2 * log_bytes_max / segment_stride(options_.geometry.segment_bytes)));
    const uint64_t announced_bytes = 2 * segment_stride(options_.geometry.segment_bytes);
    EXPECT_LE(std::filesystem::file_size(path_ + "-commits"), log_bytes_max + announced_bytes);
    for (uint32_t teller = 0; teller < teller_count; ++teller) {
      if (teller == victim) continue;
      EXPECT_TRUE(commits_more(teller));
      dismiss(teller);
    }
  }
};

TEST_P(Role, OthersGoOnWhileItsHolderIsStoppedAndItWakesHarmlessly) {
  const uint32_t victim = strike(SIGSTOP);
  ASSERT_NE(victim, nobody);
  ASSERT_TRUE(tellers_[victim].stops());
  {
    Database database = open();
    outlive(database, victim);
    // With the others gone and the log empty, nothing would cover up a late write.
    database.checkpoint();
    tellers_[victim].signal(SIGCONT);
    EXPECT_TRUE(commits_more(victim));
    dismiss(victim);
    expect_exact_books(database);
  }
  expect_exact_books(open());
}

TEST_P(Role, OthersGoOnAfterItsHolderIsKilled) {
  const uint32_t victim = strike(SIGKILL);
  ASSERT_NE(victim, nobody);
  ASSERT_TRUE(tellers_[victim].is_killed());
  {
    Database database = open();
    outlive(database, victim);
    expect_exact_books(database);
  }
  expect_exact_books(open());
}

TEST_P(Role, KillingEveryoneThereLeavesTheCommittedPrefix) {
  const uint32_t victim = strike(SIGSTOP);
  ASSERT_NE(victim, nobody);
  for (Child& teller : tellers_) teller.signal(SIGKILL);
  for (Child& teller : tellers_) teller.kill();
  expect_exact_books(open());
}

std::string name_of(const testing::TestParamInfo<const char*>& step) {
  std::string name = step.param;
  std::ranges::replace(name, '.', '_');
  return name;
}

INSTANTIATE_TEST_SUITE_P(Each, Role,
                         testing::Values("commit.before_order", "commit.after_order", "flush.before_write",
                                         "flush.before_sync", "checkpoint.before_write",
                                         "checkpoint.before_reset", "read.mid_copy"),
                         name_of);

using Crowd = Bank;

TEST_F(Crowd, HalfKeepCommittingWhileTheOtherHalfAreStopped) {
  constexpr uint32_t half = 4;
  hire(2 * half);
  for (uint32_t teller = 0; teller < 2 * half; ++teller) ASSERT_TRUE(commits_more(teller));
  for (uint32_t teller = 0; teller < half; ++teller) tellers_[teller].signal(SIGSTOP);
  for (uint32_t teller = 0; teller < half; ++teller) ASSERT_TRUE(tellers_[teller].stops());
  Database database = open();
  EXPECT_TRUE(log_resets(database, 50));
  for (uint32_t teller = half; teller < 2 * half; ++teller) EXPECT_TRUE(commits_more(teller));
  for (uint32_t teller = 0; teller < half; ++teller) tellers_[teller].signal(SIGCONT);
  for (uint32_t teller = 0; teller < half; ++teller) EXPECT_TRUE(commits_more(teller));
  dismiss_all();
  expect_exact_books(database);
}

TEST_F(Crowd, AllKilledAtOnceWithASnapshotOpenRecoverAgainAndAgain) {
  for (int crash = 0; crash < 4; ++crash) {
    const auto first = static_cast<uint32_t>(tellers_.size());
    hire(4);  // these race to recover the last crash
    Child reader([&] {
      const Snapshot snapshot = open().snapshot();
      raise(SIGSTOP);
    });
    ASSERT_TRUE(reader.stops());
    for (int turn = 0; turn < 20; ++turn) ASSERT_TRUE(commits_more(first + turn % 4));
    for (Child& teller : tellers_) teller.signal(SIGKILL);
    for (Child& teller : tellers_) teller.kill();
  }
  expect_exact_books(open());
}

}  // namespace
}  // namespace wharf::test
