// What the kernel shows of the disk under a file, and of how long that has been mounted.
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "base/checksum.h"
#include "platform/linux/at.h"
#include "platform/linux/proc.h"
#include "platform/process.h"

namespace wharf::platform {
namespace {

// A file system gets a new folder in /sys each time that it is read from its disk, but not for a further mount.
uint64_t with_mounting(uint64_t tag, const std::string& folder) {
  const std::optional<FileStatus> status = status_of(AT_FDCWD, ("/sys/fs/" + folder).c_str());
  return status ? checksum(bytes_of(status->identity.inode), tag) : tag;
}

std::string uuid_text(std::span<const uint8_t> uuid) {
  std::string text;
  for (const uint8_t byte : uuid) text += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
  for (const size_t place : {8, 13, 18, 23}) text.insert(place, "-");
  return text;
}

// Its devices are made up, and a snapshot that takes a subvolume's place may get the same. The id names the subvolume.
uint64_t with_btrfs(uint64_t tag, const Path& path) {
  Description directory;
  struct statfs status {};
  if (!open_parent(directory, At(path), O_PATH) || fstatfs(directory.descriptor(), &status) != 0 ||
      static_cast<uint32_t>(status.f_type) != BTRFS_SUPER_MAGIC)
    return tag;
  tag = checksum(bytes_of(status.f_fsid), tag);
  Description readable;
  btrfs_ioctl_fs_info_args info{};
  if (!open_parent(readable, At(path), O_RDONLY) ||
      ioctl(readable.descriptor(), BTRFS_IOC_FS_INFO, &info) != 0)
    return tag;
  return with_mounting(tag, "btrfs/" + uuid_text(info.fsid));
}

}  // namespace

uint64_t disk_tag(const Path& path, uint64_t device) {
  const std::string folder = concat("/sys/dev/block/", major(device), ":", minor(device));
  uint64_t tag = checksum(start_of_proc_file("/proc/sys/kernel/random/boot_id") +
                              start_of_proc_file((folder + "/diskseq").c_str()) +
                              start_of_proc_file((folder + "/../diskseq").c_str()),
                          device);
  std::error_code absent;
  const std::string name = std::filesystem::read_symlink(folder, absent).filename();
  if (absent) return with_btrfs(tag, path);
  for (const char* kind : {"ext4/", "xfs/", "f2fs/"}) tag = with_mounting(tag, kind + name);
  return tag;
}

}  // namespace wharf::platform
