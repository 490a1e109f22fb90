// A main file whose data blocks take no writes, so that no checkpoint ends.
#include "base/fail.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

void fail_every_checkpoint() {
  instrumented::on_step([](std::string_view step) {
    if (step == "checkpoint.before_write") fail(Errc::io, "db", "the test refuses this write");
  });
}

TEST(FailingCheckpoints, RestartsDoNotGrowTheLogPastItsCap) {
  const TempDir dir;
  Options options = tiny_options();
  options.log_bytes_max = 8 * uint64_t{options.geometry.segment_bytes};
  put_rows(Database::open(dir.file(), options), "t", {});
  const Shared<uint64_t> done;
  const auto put = [&](const Database& database) {
    try {
      put_rows(database, "t", {{key_of(*done), patterned(400, *done)}});
    } catch (const Error&) {
      return false;
    }
    ++*done;
    return true;
  };
  EXPECT_TRUE(Child([&] {
                fail_every_checkpoint();
                for (const Database database = Database::open(dir.file(), options); put(database);) continue;
                const uint64_t full_bytes = fs::file_size(dir.file() + "-commits");
                for (int restart = 0; restart < 20; ++restart) put(Database::open(dir.file(), options));
                EXPECT_EQ(fs::file_size(dir.file() + "-commits"), full_bytes);
              }).succeeds());
  EXPECT_TRUE(put(Database::open(dir.file(), options)));
  EXPECT_EQ(contents_of(dir.file()).at("t").size(), *done);
}

}  // namespace
}  // namespace wharf::test
