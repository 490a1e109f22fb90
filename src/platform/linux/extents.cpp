#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>

#include "base/fail.h"
#include "platform/file.h"
#include "platform/linux/proc.h"
#include "platform/linux/uncancellable.h"
#include "platform/output.h"

namespace wharf::platform {
namespace {

// Where ext4 tells of the file's mount. Empty on any other file system.
std::filesystem::path ext4_folder(int descriptor) {
  struct statfs mount {};
  struct stat status {};
  if (fstatfs(descriptor, &mount) != 0 || mount.f_type != EXT4_SUPER_MAGIC || fstat(descriptor, &status) != 0)
    return {};
  std::error_code hidden;
  const std::filesystem::path disk = std::filesystem::read_symlink(
      concat("/sys/dev/block/", major(status.st_dev), ":", minor(status.st_dev)), hidden);
  return "/sys/fs/ext4" / disk.filename();
}

// False if the system will not say.
bool is_ext4_with_no_journal(int descriptor) {
  const std::filesystem::path folder = ext4_folder(descriptor);
  return !folder.empty() && start_of_proc_file((folder / "journal_task").c_str()).starts_with("<none>");
}

}  // namespace

// Since Linux 5.9 ext4 counts what it has to say, even if that is not printed. It warns of a write that the disk refused, before
// any sync can hear of it, and has a message or an error for one that it could not place. Each mount counts from 0, in a new folder.
uint64_t File::write_failures_digest() const {
  const std::filesystem::path folder = ext4_folder(checked_descriptor());
  struct stat status {};
  if (folder.empty() || stat(folder.c_str(), &status) != 0) return 0;
  std::string counts;
  for (const char* name : {"warning_count", "msg_count", "errors_count"}) {
    const std::string count = start_of_proc_file((folder / name).c_str());
    if (count.empty()) return 0;
    counts += count;
  }
  return checksum(counts, status.st_ino);
}

// An inode holds four extents, and takes them back from the block once they fit again. So five lone blocks stay allocated,
// past where a small file ends. They are no further out, since e2fsck may lengthen the file to the last of them.
void File::make_block_of_extents() const {
  constexpr off_t extents = 5, first_offset = 64 << 20, distance = 128 << 10;
  const int descriptor = checked_descriptor();
  if (!is_ext4_with_no_journal(descriptor)) return;
  for (off_t offset = first_offset; offset < first_offset + extents * distance; offset += distance) {
    if (uninterrupted([&] { return fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, 1); }) != 0)
      return;  // a full disk must still take a log
  }
  with_own_sync().sync();  // or it could use up a failure that a flush must hear of
}

void File::unshare(uint64_t size) const {
  constexpr int mode = FALLOC_FL_UNSHARE_RANGE | FALLOC_FL_KEEP_SIZE;
  if (uninterrupted([&] { return fallocate(checked_descriptor(), mode, 0, static_cast<off_t>(size)); }) !=
          0 &&
      errno != EOPNOTSUPP)
    fail_on_disk("disk.allocate", errno, "reserve space");
}

void sync_removal(int descriptor) {
  const Uncancellable uncancellable;
  if (struct stat status{};
      fstat(descriptor, &status) == 0 && status.st_nlink == 0 && is_ext4_with_no_journal(descriptor))
    uninterrupted([&] { return fsync(descriptor); });
}

void File::sync_removal() const {
  platform::sync_removal(checked_descriptor());
}

}  // namespace wharf::platform
