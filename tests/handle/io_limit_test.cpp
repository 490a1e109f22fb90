// A handle with a limit on its writes must not hold up those that have none.
#include <gtest/gtest.h>

#include "commit/commit_loop.h"
#include "handle/handle.h"
#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

void commit(Handle& handle) {
  const Handle::LanePtr lane = handle.lane();
  const auto fill = [&](PageEditor& editor) {
    *editor.create(first_user_page) = 'x';
    return true;
  };
  lane->committer().await_durable(order_edits(lane->committer(), fill, handle.deadline()).value(),
                                  handle.deadline());
}

// Each time that it gives way it stops, and another commits.
TEST(IoLimit, ALimitedHandleLeavesTheMarksAndTheFlushToAFreeOne) {
  const test::TempDir dir;
  test::Child limited([&] {
    instrumented::always_choose("flush.io_limit");
    bool wrote = false;
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.gives_way") raise(SIGSTOP);
      wrote = wrote || step == "flush.before_write" || step == "open.before_in_use_mark";
    });
    Handle handle(dir.file(), {});
    const Deadline remembers_the_other(IoLimit::freest_lasts);
    commit(handle);
    _exit(wrote && !remembers_the_other.passed() ? 1 : 0);
  });
  while (limited.stops()) {
    Handle free(dir.file(), {});
    commit(free);
    limited.resume();
  }
  EXPECT_TRUE(limited.succeeds());
}

TEST(IoLimit, HandlesWithTheSameLimitFlushForThemselves) {
  const test::TempDir dir;
  test::Child child([&] {
    instrumented::always_choose("flush.io_limit");
    Handle one(dir.file(), {}), other(dir.file(), {});
    commit(one);
    commit(other);
    EXPECT_FALSE(one.log().io_limit().gives_way());
    EXPECT_FALSE(other.log().io_limit().gives_way());
  });
  EXPECT_TRUE(child.succeeds());
}

}  // namespace
}  // namespace wharf
