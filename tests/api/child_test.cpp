#include "api/fixture.h"
#include "support/random.h"

namespace wharf::test {
namespace {

bool succeeds_in_child(const std::function<void()>& body) {
  Child child([&] {
    for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) close(stream);
    body();
  });
  return child.succeeds();
}

// Every test that checks something in another process rests on this.
TEST(Children, AFailedExpectationOrAnExceptionFailsTheChild) {
  EXPECT_TRUE(succeeds_in_child([] {}));
  EXPECT_FALSE(succeeds_in_child([] { ADD_FAILURE(); }));
  EXPECT_FALSE(succeeds_in_child([] { throw std::runtime_error("thrown"); }));
}

TEST(Children, AStopAKillAndACrashAreToldApart) {
  Child sleeper([] { std::raise(SIGSTOP); });
  ASSERT_TRUE(sleeper.stops());
  sleeper.kill();
  EXPECT_TRUE(sleeper.was_killed());
  EXPECT_FALSE(sleeper.has_succeeded());

  Child crasher([] { std::raise(SIGTERM); });
  EXPECT_FALSE(crasher.is_killed());
  EXPECT_EQ(crasher.ending(), "crashed: Terminated");
}

TEST(Children, TheOneThatEndedIsFoundAmongTheLiving) {
  std::array<Child, 3> children{Child(sleep_forever), Child([] {}), Child(sleep_forever)};
  const auto itself = [](Child& child) { return &child; };
  EXPECT_EQ(Process::join_any(children, itself, true), &children[1]);
  EXPECT_TRUE(children[1].has_succeeded());
  EXPECT_EQ(Process::join_any(children, itself, false), children.end());
}

// Recorded seeds of the simulator, and benchmark data that older builds loaded, rest on these values.
TEST(Seeds, GiveTheSameValuesInEveryRelease) {
  Random random(0);
  EXPECT_EQ(random.next(), 0xE220A8397B1DCDAF);
  EXPECT_EQ(random.below(1000), 0x6E789E6AA1B965F4 % 1000);
}

}  // namespace
}  // namespace wharf::test
