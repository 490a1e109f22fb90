#include <fstream>

#include "bindings/c_fixture.h"

namespace wharf::test {
namespace {

using CRepairs = CApi;

TEST_F(CRepairs, CheckAndStatsCountADamagedCopyOfTheLog) {
  put("key", "<the row>");
  std::fstream log(path + "-commits");
  const std::string sound(std::istreambuf_iterator<char>(log), {});
  log.seekp(static_cast<std::streamoff>(sound.find("<the row>"))) << '#' << std::flush;

  Fields checked, counted;
  const wharf_observer observer{&checked, Fields::add};
  EXPECT_EQ(wharf_check(db, WHARF_DEFAULT_PACE, &observer), WHARF_OK);
  EXPECT_EQ(wharf_stats(db, Fields::add, &counted), WHARF_OK);
  for (Fields* fields : {&checked, &counted}) {
    EXPECT_EQ(fields->at("log_repairs"), "1");
    EXPECT_EQ(fields->at("log_doubts"), "0");
  }
}

}  // namespace
}  // namespace wharf::test
