// Beside a resident flusher, the log is filled with zeros past the page cache.
#include <gtest/gtest.h>

#include <filesystem>

#include "pager/pager.h"
#include "platform/instrumented/hooks.h"
#include "support/temp_dir.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;

constexpr size_t block = 4096;

std::string contents(const File& file) {
  std::string bytes(file.status().size, '?');
  file.read(0, bytes);
  return bytes;
}

class DirectFill : public testing::Test {
 protected:
  void SetUp() override {
    file_.write(0, std::string(3 * block, 'x'));
    if (!file_.try_write_zeros_directly(block, block))
      GTEST_SKIP() << "this file system has no direct writes";
  }

  test::TempDir dir_;
  const File file_ = File::open(dir_.file("plain"), Access::create).value();
};

TEST_F(DirectFill, ReplacesCachedBytesAndSparesTheirNeighbours) {
  EXPECT_EQ(contents(file_), std::string(block, 'x') + std::string(block, '\0') + std::string(block, 'x'));
}

TEST_F(DirectFill, SparesAnotherFileThatHasTakenTheName) {
  std::filesystem::rename(dir_.file("plain"), dir_.file("moved"));
  const File other = File::open(dir_.file("plain"), Access::create).value();
  other.write(0, std::string(block, 'y'));
  EXPECT_FALSE(file_.try_write_zeros_directly(0, block));
  EXPECT_EQ(contents(other), std::string(block, 'y'));
}

TEST_F(DirectFill, IsUsedOnlyBesideAResident) {
  if (platform::usable_cores() < Spinner::cores_min) GTEST_SKIP() << "there is no resident on so few cores";
  int direct_steps = 0;
  instrumented::on_step([&](std::string_view step) {
    if (step == "segments.filled_directly") ++direct_steps;
  });
  {
    Pager pager(dir_.file(), {});
    const OwnSlot slot(pager.log().region());
    SegmentFiller filler(pager.log().segments(), *slot);
    for (int step = 0; step < 4; ++step) EXPECT_TRUE(filler.step());
    EXPECT_EQ(direct_steps, 0);
    pager.log().region()->flush.has_resident.set(1);
    for (int step = 0; step < 4; ++step) EXPECT_TRUE(filler.step());
    EXPECT_EQ(direct_steps, 2) << "every other step reads the zeros back";
  }
  instrumented::on_step(nullptr);
}

}  // namespace
}  // namespace wharf
