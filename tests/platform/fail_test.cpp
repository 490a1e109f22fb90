#include "base/fail.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

namespace wharf::test {
namespace {

using Result = std::optional<std::array<long, 24>>;

WHARF_OPAQUE Result refuse() {
  throw Error(Errc::io, "refused");
}

WHARF_OPAQUE void litter_the_stack() {
  std::array<volatile char, 4096> bytes;
  for (volatile char& byte : bytes) byte = 1;
}

WHARF_OPAQUE bool has_result() {
  Result result;
  EXPECT_TRUE(caught([&] { result = refuse(); }, Errc::io));
  return result.has_value();
}

// GCC 12 gets this wrong at -O2 if it may look into `caught`.
TEST(Caught, AnAssignmentThatThrewLeavesTheOldValue) {
  litter_the_stack();
  EXPECT_FALSE(has_result());
}

}  // namespace
}  // namespace wharf::test
