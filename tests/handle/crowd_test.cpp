// What keeps a crowd from starving the work that it waits for. A busy machine only lowers the counts that these bound.
#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "attach/turnstile.h"
#include "platform/instrumented/hooks.h"
#include "shared/waiter.h"
#include "support/child.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf::test {
namespace {

using platform::millisecond;

TEST(Waiters, LookAboutAsOftenInACrowdAsAFewWould) {
  constexpr int crowd = 200, looks_to_learn_its_size = 8;
  WaitState state{};
  const platform::Nanos began = platform::now();
  {
    std::vector<std::jthread> threads;
    threads.reserve(crowd);
    while (threads.size() < crowd) {
      threads.emplace_back([&] {
        const Deadline deadline(500 * millisecond);
        for (Waiter waiter(state); !deadline.passed();) waiter.sleep(millisecond, deadline);
      });
    }
  }
  const platform::Nanos milliseconds = (platform::now() - began) / millisecond;
  EXPECT_GE(state.wakings.load(), 1);
  EXPECT_LT(state.wakings.load(), 30 * milliseconds + crowd * looks_to_learn_its_size);  // polling makes 200
}

class Turnstiles : public testing::Test {
 protected:
  Turnstiles() { Database::open(dir_.file()); }

  // As an opener that is paused just afterwards.
  void pass(const Deadline& deadline) {
    const platform::File& file =
        files_.emplace_back(platform::File::open(dir_.file(), platform::Access::write).value());
    const platform::Mapping start = file.map(1, platform::Access::read);
    Turnstile(file, start).pass(deadline);
  }

  TempDir dir_;
  std::deque<platform::File> files_;
};

TEST_F(Turnstiles, AdmitAFewInEachPeriodThoughNobodyLeavesASeat) {
  const auto seats = static_cast<int>(Turnstile::seats()), openers = 5 * seats;
  const platform::Nanos began = platform::now();
  for (int opener = 0; opener < openers; ++opener) pass(Deadline(Deadline::forever));
  const platform::Nanos periods_touched = (platform::now() - began) / (100 * millisecond) + 2;
  EXPECT_LE(openers, seats * periods_touched);
  Database::open(dir_.file()).table("opens beside them");
}

TEST_F(Turnstiles, WakeASleeperWhenASeatIsLeft) {
  const platform::File file = platform::File::open(dir_.file(), platform::Access::write).value();
  const platform::Mapping start = file.map(1, platform::Access::read);
  Child sleeper([&] {
    const platform::File own = platform::File::open(dir_.file(), platform::Access::read).value();
    uint32_t first_word = 0;
    own.read(0, mutable_bytes_of(first_word));
    own.map(1, platform::Access::read).sleep_at_start(first_word, 3600 * platform::second);
  });
  Turnstile turnstile(file, start);
  while (!sleeper.poll()) {
    turnstile.pass(Deadline(Deadline::forever));
    turnstile.leave();
  }
  EXPECT_TRUE(sleeper.has_succeeded());
}

TEST_F(Turnstiles, LetAnOpenerThatMayNotWaitGoOnWithoutASeat) {
  for (int opener = 0; opener < 150; ++opener) pass(Deadline(0));
  EXPECT_NO_THROW(Database::open(dir_.file(), {.timeout = std::chrono::seconds(0)}));
}

// The turnstile does not thin those who wait for such a lock. A look every 5 ms would make 400.
TEST_F(Turnstiles, AnOpenerBehindAnotherProgramsLockLooksEverMoreSeldom) {
  const platform::File stranger = platform::File::open(dir_.file(), platform::Access::write).value();
  ASSERT_TRUE(stranger.try_lock(0, INT64_MAX, platform::LockKind::exclusive));
  int looks = 0;
  instrumented::on_step([&](std::string_view step) { looks += step == "open.waits" ? 1 : 0; });
  EXPECT_TRUE(caught([&] { Database::open(dir_.file(), {.timeout = std::chrono::seconds(2)}); }, Errc::busy));
  instrumented::on_step(nullptr);
  EXPECT_GT(looks, 0);
  EXPECT_LT(looks, 80);
}

}  // namespace
}  // namespace wharf::test
