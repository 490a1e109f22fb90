// Files under the side files' names that are not what the last session left.
#include "operations/fixture.h"
#include "platform/file.h"

namespace wharf::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Leftovers : public testing::Test {
 protected:
  void SetUp() override { put_rows(Database::open(path_, tiny_options()), "t", expected_["t"]); }

  // The bytes of the files that were set aside, which are then deleted.
  std::vector<std::string> take_files_set_aside() const {
    std::vector<std::string> found;
    for (const auto& entry : fs::directory_iterator(dir_.path())) {
      if (entry.path().filename().string().find("-aside-") == std::string::npos) continue;
      found.push_back(read_file(entry.path()));
      fs::remove(entry.path());
    }
    return found;
  }

  TempDir dir_;
  std::string path_ = dir_.file("db");
  Contents expected_ = {{"t", numbered_rows(10, 10)}};
};

TEST_F(Leftovers, ABlankFileThatLacksTheFlagIsSetAside) {
  constexpr fs::perms rights{0640};
  for (const bool exists : {true, false}) {
    for (const char* suffix : {"-commits"}) {
      for (const std::string& bytes : {std::string(), std::string(5000, 0)}) {
        if (!exists) fs::remove(path_);
        write_file(path_ + suffix, bytes);
        fs::permissions(path_ + suffix, rights);
        EXPECT_TRUE(contents_of(path_, {}) == (exists ? expected_ : Contents{}));
        for (const auto& entry : fs::directory_iterator(dir_.path()))
          EXPECT_TRUE(entry.path() == path_ || entry.status().permissions() == rights) << entry.path();
        EXPECT_THAT(take_files_set_aside(), ElementsAre(bytes));
      }
    }
  }
}

TEST_F(Leftovers, AfterAPowerCutTheNoteMayHoldAnything) {
  expected_["u"] = numbered_rows(5, 10);
  crash_after(path_, tiny_options(), [&](Database& database) { put_rows(database, "u", expected_["u"]); });
  write_file(path_ + "-note", patterned(fs::file_size(path_ + "-note"), 1));
  EXPECT_TRUE(contents_of(path_) == expected_);
  EXPECT_THAT(take_files_set_aside(), IsEmpty());
}

TEST_F(Leftovers, ALogWhoseFirstWriteWasTornIsSetAside) {
  const std::string bytes = patterned(40, 1) + std::string(4096 - 40, 0);
  write_file(path_ + "-commits", bytes);
  fs::permissions(path_ + "-commits", fs::perms::sticky_bit, fs::perm_options::add);
  EXPECT_TRUE(contents_of(path_) == expected_);
  EXPECT_THAT(take_files_set_aside(), ElementsAre(bytes));
}

}  // namespace
}  // namespace wharf::test
