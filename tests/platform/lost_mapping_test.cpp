// What takes the place of a mapping whose file fails must fit the limits of the process.
#include <gtest/gtest.h>

#include <fstream>

#include "operations/fixture.h"
#include "platform/file.h"

namespace wharf::test {
namespace {

size_t count_mappings() {
  std::ifstream maps("/proc/self/maps");
  return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

TEST(LostMapping, ManyPagesThatCannotBeReadTakeFewMappings) {
  constexpr size_t pages = 4000, stride = 128 << 10;
  const platform::Mapping missing =
      platform::File::anonymous("empty").map(pages * stride, platform::Access::read);
  const size_t before = count_mappings();
  for (size_t page = 0; page < pages; ++page)
    ASSERT_EQ(*static_cast<volatile char*>(missing.data() + page * stride), 0);
  EXPECT_LT(count_mappings(), before + pages / 4);
}

}  // namespace
}  // namespace wharf::test
