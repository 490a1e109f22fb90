// A newcomer's last way to the shared memory, which goes through every descriptor of the machine.
#include <gtest/gtest.h>

#include "attach/handover.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf {
namespace {

using platform::File;

class SearchOfAllProcesses : public testing::Test {
 protected:
  SearchOfAllProcesses() {
    Database::open(directory_.file()).close();
    silent_member_ = open_main();
    EXPECT_TRUE(
        silent_member_->try_lock(platform::Door::member_bytes.offset, 1, platform::LockKind::exclusive));
  }
  ~SearchOfAllProcesses() override {
    instrumented::on_step(nullptr);
    instrumented::always_choose(nullptr);
  }

  File open_main() const { return File::open(directory_.file(), platform::Access::write).value(); }

  // The search is so slow that it looks again at each descriptor.
  bool fetch_while(const std::function<void()>& at_start) {
    instrumented::always_choose("open.search_is_slow");
    instrumented::on_step([this, at_start](std::string_view step) {
      if (step == "open.searches_all") at_start();
      if (step == "open.looks_again") ++looks_;
    });
    const File main = open_main();
    const std::optional<platform::Tripwire> none;
    return Handover(main, none, true).try_fetch(Handover::patience_max, [](const SessionHeader&) {
      return true;
    });
  }

  test::TempDir directory_;
  std::optional<File> silent_member_;
  int looks_ = 0;
};

TEST_F(SearchOfAllProcesses, EndsOnceTheMembersHaveGone) {
  EXPECT_FALSE(fetch_while([&] { silent_member_->unlock(platform::Door::member_bytes.offset, 1); }));
  EXPECT_EQ(looks_, 1);
}

TEST_F(SearchOfAllProcesses, EndsOnceAMemberCanBeReached) {
  std::optional<Database> member;
  EXPECT_TRUE(fetch_while([&] { member = Database::open(directory_.file()); }));
  EXPECT_EQ(looks_, 1);
}

}  // namespace
}  // namespace wharf
