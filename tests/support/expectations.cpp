// Makes a Child fail when its body fails an expectation. child.h itself is also used without GoogleTest.
#include <gtest/gtest.h>

#include "support/child.h"

namespace wharf::test {
namespace {

[[maybe_unused]] const auto registered = has_failed_expectation = testing::Test::HasFailure;

}  // namespace
}  // namespace wharf::test
