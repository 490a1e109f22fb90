// A reader with no write access relies on its snapshots' locks, which some mounts keep from the writers.
#include <sys/mount.h>

#include "base/fail.h"
#include "operations/fixture.h"
#include "platform/calls.h"

namespace wharf::test {
namespace {

class UnseenWriters : public testing::Test {
 protected:
  void SetUp() override {
    if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  }

  // "seen" is a read-only mount of the upper directory of "merged".
  void on_an_overlay(const std::function<void()>& body) const {
    EXPECT_TRUE(Child([&] {
                  enter_private_mounts();
                  ASSERT_EQ(mount("none", dir_.path().c_str(), "tmpfs", 0, nullptr), 0);
                  fs::current_path(dir_.path());
                  for (const char* name : {"lower", "upper", "work", "merged", "seen"})
                    fs::create_directory(name);
                  ASSERT_EQ(
                      mount("none", "merged", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work"), 0);
                  ASSERT_EQ(mount("upper", "seen", nullptr, MS_BIND, nullptr), 0);
                  ASSERT_EQ(mount(nullptr, "seen", nullptr, MS_BIND | MS_REMOUNT | MS_RDONLY, nullptr), 0);
                  put_rows(open_writer(), "t", {});
                  body();
                }).succeeds());
  }
  static Database open_writer() { return Database::open("merged/db", tiny_options()); }
  static Database open_reader() { return Database::open("seen/db", {.read_only = true}); }

  TempDir dir_;
};

TEST_F(UnseenWriters, OneAcrossAnOverlayKeepsTheReaderOut) {
  on_an_overlay([] {
    const Database writer = open_writer();
    EXPECT_THAT([] { open_reader(); }, FailsWith(Errc::incompatible, "overlay"));
  });
}

// With the parameter, the image's file has a second name, so that its copy gets another identity.
class ReaderOfAnImage : public UnseenWriters, public testing::WithParamInterface<bool> {
 protected:
  static Database open_in_image() {
    for (const char* name : {"image", "work2", "both", "read-only"}) fs::create_directory(name);
    put_rows(Database::open("image/db"), "t", {{"key", "old"}});
    if (GetParam()) fs::create_hard_link("image/db", "image/twin");
    std::this_thread::sleep_for(std::chrono::milliseconds(30));  // files' times are coarse
    fs::create_directory("top");
    EXPECT_EQ(mount("none", "both", "overlay", 0, "lowerdir=image,upperdir=top,workdir=work2"), 0);
    EXPECT_EQ(mount("both", "read-only", nullptr, MS_BIND, nullptr), 0);
    EXPECT_EQ(mount(nullptr, "read-only", nullptr, MS_BIND | MS_REMOUNT | MS_RDONLY, nullptr), 0);
    return Database::open("read-only/db", {.read_only = true});
  }
};
INSTANTIATE_TEST_SUITE_P(, ReaderOfAnImage, testing::Bool());

TEST_P(ReaderOfAnImage, FollowsTheCopyThatAnOverlayMakesForAWriterAndSoDoesItsChild) {
  on_an_overlay([] {
    Database reader = open_in_image();
    Snapshot held = reader.snapshot();
    for (const char* value : {"first", "second", "new"})
      put_rows(Database::open("both/db"), "t", {{"key", value}});
    EXPECT_TRUE(Child([&] { EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], "new"); }).succeeds());
    EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], "new");
    EXPECT_EQ(contents_of(std::move(held))["t"]["key"], "old");
  });
}

TEST_P(ReaderOfAnImage, FollowsNoFileThatIsMovedOverItAndNorDoesItsChild) {
  on_an_overlay([] {
    Database reader = open_in_image();
    fs::copy_file("image/db", "both/other");
    fs::rename("both/other", "both/db");
    const auto expect_refusal = [&] {
      EXPECT_THAT([&] { return reader.snapshot(); },
                  FailsWith(Errc::incompatible, "open the database again"));
    };
    EXPECT_TRUE(Child(expect_refusal).succeeds());
    expect_refusal();
  });
}

TEST_F(UnseenWriters, OneThatComesLaterEndsNewSnapshotsAndWaits) {
  on_an_overlay([] {
    Database reader = open_reader();
    const Position after = reader.snapshot().position();
    const Database writer = open_writer();
    put_rows(writer, "u", {});
    const auto was_changed = FailsWith(Errc::incompatible, "was changed by a writer");
    EXPECT_THAT([&] { return reader.snapshot(); }, was_changed);
    EXPECT_THAT([&] { return wait_for_commit(reader, after, {}); }, was_changed);
  });
}

TEST_F(UnseenWriters, OneThatHasComeAndGoneEndsOnlyTheSnapshotsThatItCouldNotSee) {
  on_an_overlay([] {
    put_rows(open_writer(), "t", {{"key", "old"}});
    Database reader = open_reader();
    Snapshot held = reader.snapshot();
    put_rows(open_writer(), "t", {{"key", "new"}});
    EXPECT_EQ(contents_of(reader.snapshot())["t"]["key"], "new");
    EXPECT_THAT([&] { return held.get(held.find_table("t").value(), "key"); },
                FailsWith(Errc::snapshot_expired));
  });
}

TEST_F(UnseenWriters, ANetworkFileSystemIsRefusedToAReaderTooUnlessAllowed) {
  on_an_overlay([] {
    constexpr uint32_t fuse = 0x65735546, nfs = 0x6969;
    for (const uint32_t type : {fuse, nfs}) {
      calls.file_system_type = type;
      EXPECT_THAT([] { open_reader(); }, FailsWith(Errc::incompatible, "network"));
      EXPECT_EQ(contents_of("seen/db", {.read_only = true, .allow_network_file_system = true}).size(), 1U);
    }
  });
}

}  // namespace
}  // namespace wharf::test
