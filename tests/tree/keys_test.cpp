#include "tree/keys.h"

#include "one_table.h"

namespace wharf::tree {
namespace {

TEST(Keys, CompareAndCopyAsTheLibraryDoesAtEveryLength) {
  Random random(1);
  for (int round = 0; round < 100'000; ++round) {
    const std::string one = random.bytes(random.below(2 * short_key_bytes));
    std::string other = random.below(2) == 0 ? one : one.substr(0, random.below(one.size() + 1));
    if (!other.empty() && random.below(4) != 0) other[random.below(other.size())] = random.bytes(1)[0];
    ASSERT_TRUE((compare_keys(one, other) <=> 0) == (one <=> other));
    ASSERT_TRUE((compare_keys(other, one) <=> 0) == (other <=> one));
    std::string copy(one.size() + 1, '!');
    ASSERT_EQ(copy_bytes(copy.data(), one), &copy.back());
    ASSERT_EQ(copy, one + '!');
  }
}

}  // namespace
}  // namespace wharf::tree
