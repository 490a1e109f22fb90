#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>

#include "pager/pager.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

// Otherwise a full disk would fail a commit's flush, and leave its outcome unknown.
TEST(Segments, OneThatHasLostItsSpaceIsAllocatedAgainWhenTaken) {
  const test::TempDir dir;
  const Pager pager(dir.file(), {.geometry = Geometry::tiny()});
  const Segments& segments = pager.log().segments();
  const SessionHeader& session = pager.log().region().header();
  ASSERT_TRUE(segments.has_whole_reserve());
  const std::string log = dir.file() + "-commits";
  std::filesystem::resize_file(log, 0);  // as a power cut or a late trim may

  ASSERT_TRUE(segments.assign(session.first_generation, Room::reserve));
  struct stat status {};
  ASSERT_EQ(stat(log.c_str(), &status), 0);
  EXPECT_GE(status.st_blocks * 512, session.segment_bytes);
}

}  // namespace
}  // namespace wharf
