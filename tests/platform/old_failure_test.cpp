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

TEST(OldFailure, IsRuledOutByANoteOfTheLastFlushSoARecoverySyncsEachFileOnce) {
  const TempDir dir;
  crash_after(dir.file(), {}, [&](Database& database) { put_rows(database, "t", {{"key", "value"}}); });
  EXPECT_TRUE(Child([&] {
                std::atomic<int> syncs = 0;
                calls.on_sync = [&, own = gettid()](int) { syncs += gettid() == own ? 1 : 0; };
                const Database database = Database::open(dir.file());
                EXPECT_EQ(syncs, 2);
              }).succeeds());
}

}  // namespace
}  // namespace wharf::test
