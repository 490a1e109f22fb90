// The tests fork beside running threads, under the sanitizers too. See support/sanitizer_fork.cpp.
#include <gtest/gtest.h>

#include <memory>
#include <thread>
#include <vector>

#include "api/fixture.h"

namespace wharf::test {
namespace {

// Enough at once to go past a thread's own cache, to the allocator's shared lists.
void allocate_much() {
  std::vector<std::unique_ptr<char[]>> blocks;
  for (size_t index = 0; index < 2000; ++index)
    blocks.push_back(std::make_unique_for_overwrite<char[]>(size_t{1024} << index % 5));
}

TEST(Fork, AChildCanAllocateWhateverOtherThreadsWereDoing) {
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) {
    thread = std::jthread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) allocate_much();
    });
  }
  for (int child = 0; child < 30; ++child) ASSERT_TRUE(Child(allocate_much).succeeds());
}

using ForkInATest = Api;

TEST_F(ForkInATest, AChildCanCountStepsWhateverOtherThreadsWereReaching) {
  const std::jthread other([](const std::stop_token& stop) {
    while (!stop.stop_requested()) reached("read.mid_copy");
  });
  for (int child = 0; child < 100; ++child)
    ASSERT_TRUE(Child([&] { times_reached("read.mid_copy"); }).succeeds());
}

}  // namespace
}  // namespace wharf::test
