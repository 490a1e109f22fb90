// The kernel tells a new description of a failed write-back from before its time.
#include "operations/fixture.h"
#include "platform/calls.h"

namespace wharf::test {
namespace {

TEST(OldFailure, OfTheMainFileOrTheLogDoesNotFailARecovery) {
  for (const char* step : {"open.first", "recovery.before_rewrite"}) {
    const TempDir dir;
    const Contents contents = {{"t", {{"key", "value"}}}};
    crash_after(dir.file(), {}, [&](Database& database) { put_rows(database, "t", contents.at("t")); });
    EXPECT_TRUE(Child([&] {
                  instrumented::on_step([step](std::string_view reached) {
                    if (reached == step) calls.next_sync_error = EIO;
                  });
                  EXPECT_EQ(contents_of(dir.file()), contents);
                }).succeeds())
        << step;
  }
}

}  // namespace
}  // namespace wharf::test
