// Values of many pages, which are read several pages at a time.
#include <fstream>

#include "api/fixture.h"

namespace wharf::test {
namespace {

class ManyPageValues : public Api {
 protected:
  ManyPageValues() {
    put("large", value_);
    reopen();
  }

  void flip_bit(size_t offset) const {
    std::fstream file(path(), std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1));
  }

  const std::string mark_ = "the middle of the value";
  const std::string value_ = patterned(2'000'000, 1) + mark_ + patterned(2'000'000, 2);
};

TEST_F(ManyPageValues, EachSnapshotSeesItsOwnThoughThePagesAreReused) {
  Snapshot old = db().snapshot();
  const std::string newer = patterned(value_.size(), 3);
  put("large", newer);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(Database::open(path()).snapshot().get(table_, "large") == newer);
    EXPECT_TRUE(old.get(table_, "large") == value_);
    db().checkpoint();
  }
}

TEST_F(ManyPageValues, ADamagedPageAmongSoundOnesIsNotServed) {
  std::ifstream file(path(), std::ios::binary);
  const size_t offset = std::string(std::istreambuf_iterator<char>(file), {}).find(mark_);
  ASSERT_NE(offset, std::string::npos);
  flip_bit(offset);
  EXPECT_THAT([&] { std::ignore = db().snapshot().get(table_, "large"); }, FailsWith(Errc::corrupt));
  EXPECT_GT(times_reached("read.image_among_many"), 0);
  flip_bit(offset);
  EXPECT_TRUE(db().snapshot().get(table_, "large") == value_);
}

}  // namespace
}  // namespace wharf::test
