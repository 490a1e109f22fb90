#include "platform/linux/limits.h"

#include <gtest/gtest.h>

namespace wharf::platform {
namespace {

TEST(Limits, OnlyALimitOnWritesToTheFilesOwnDiskCounts) {
  EXPECT_EQ(write_interval_in("8:16 10\n8:1 100\n", "8:1", "", 1), 10 * millisecond);
  EXPECT_EQ(write_interval_in("8:16 10\n", "8:1", "", 1), 0);
  const std::string version_2 = "254:0 rbps=5 wbps=4096000 riops=5 wiops=max\n";
  EXPECT_EQ(write_interval_in(version_2, "254:0", "wbps=", 4096), millisecond);
  EXPECT_EQ(write_interval_in(version_2, "254:0", "wiops=", 1), 0);
}

}  // namespace
}  // namespace wharf::platform
