// A file system such as ext3, which punches holes and has no other use for fallocate.
#include <fcntl.h>
#include <sys/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/hooks.h"
#include "files/file_header.h"
#include "operations/fixture.h"
#include "platform/file.h"

namespace {

std::atomic<bool> only_punches = false;

}  // namespace

extern "C" int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if (!only_punches || (mode & FALLOC_FL_PUNCH_HOLE) != 0)
    return static_cast<int>(syscall(SYS_fallocate, descriptor, mode, offset, size));
  errno = EOPNOTSUPP;
  return -1;
}

namespace wharf::test {
namespace {

constexpr uint64_t range_bytes = 256 << 10;

void on_small_disk(const std::function<void(const platform::File&)>& body, const char* size = "size=1m") {
  if (!may_mount()) GTEST_SKIP() << "mounts are not permitted here";
  const TempDir dir;
  EXPECT_TRUE(Child([&] {
                enter_private_mounts();
                ASSERT_EQ(mount("none", dir.path().c_str(), "tmpfs", 0, size), 0);
                only_punches = true;
                body(platform::File::open(dir.file(), platform::Access::create).value());
              }).succeeds());
}

TEST(WithoutFallocate, NoHoleIsPunched) {
  on_small_disk([](const platform::File& file) {
    file.allocate(0, range_bytes);
    EXPECT_FALSE(succeeds([&] { file.discard(0, range_bytes); }));
    EXPECT_EQ(file.status().allocated, range_bytes);
  });
}

// The log of the first commit needs the headroom, so the file is shortened while it is still marked closed.
TEST(WithoutFallocate, AFileThatHasLentItsHeadroomIsNotTakenForAnUnfinishedCopy) {
  const auto shorten_and_crash = [](const platform::File& file) {
    const std::string path = file.path().text();
    const Rows rows = numbered_rows(10, 100);
    put_rows(Database::open(path), "t", rows);
    const uint64_t size = file.status().size;
    Child session([&] {
      instrumented::on_step([&](std::string_view step) {
        if (step == "compact.gave_back" && fs::file_size(path) < size) raise(SIGKILL);
      });
      const Database database = Database::open(path);
      const platform::File filler = platform::File::open(path + "-filler", platform::Access::create).value();
      filler.allocate(0, filler.disk_room());
      put_rows(database, "t", numbered_rows(10, 100, 2));
    });
    ASSERT_TRUE(session.is_killed());
    ASSERT_FALSE(read_file_header(file).value().needs_log());
    fs::remove(path + "-filler");
    EXPECT_TRUE(contents_of(path, {})["t"] == rows);
  };
  on_small_disk(shorten_and_crash, "size=64m");
}

TEST(WithoutFallocate, HolesGetTheirSpaceAndBytesAreKept) {
  constexpr int populate_for_writing = 23;
  if (syscall(SYS_madvise, nullptr, 0, populate_for_writing) != 0) GTEST_SKIP() << "it needs Linux 5.14";
  on_small_disk([](const platform::File& file) {
    const std::string kept = "kept";
    file.truncate(8 * range_bytes);
    file.write(range_bytes / 2, kept);
    file.allocate(0, range_bytes);
    EXPECT_GE(file.status().allocated, range_bytes);
    EXPECT_EQ(read_file(file.path()).substr(range_bytes / 2, kept.size()), kept);
    EXPECT_THAT([&] { file.allocate(0, 8 * range_bytes); }, FailsWith(Errc::no_space));
  });
}

}  // namespace
}  // namespace wharf::test
