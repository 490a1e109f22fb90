#include "api/fixture.h"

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

}  // namespace
}  // namespace wharf::test
