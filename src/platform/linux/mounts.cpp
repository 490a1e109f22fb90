// What a file is mounted on. The numbers are written out, since older kernels' headers lack many of them.
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>

#include "platform/file.h"
#include "platform/linux/at.h"
#include "platform/linux/directory_key.h"
#include "platform/linux/proc.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

constexpr uint32_t btrfs = 0x9123683E, xfs = 0x58465342, overlay = 0x794C7630;
constexpr uint32_t ext4 = 0xEF53, f2fs = 0xF2F52010, tmpfs = 0x01021994, zfs = 0x2FC12FC1;
// These are stacked on no other.
constexpr std::array plain_types{ext4, xfs, btrfs, f2fs, tmpfs, zfs};
// Other machines may use these too: network and cluster file systems, a host's shared folders, and FUSE.
constexpr auto network_types = std::to_array<uint32_t>({
    0x61636673,  // ACFS
    0x5346414F,  // AFS
    0x6B414653,  // AFS, the kernel's own
    0x19830326,  // BeeGFS
    0x00C36400,  // Ceph
    0xFF534D42,  // CIFS
    0x73757245,  // Coda
    0x65735546,  // FUSE and virtiofs
    0x01161970,  // GFS2
    0x47504653,  // GPFS
    0x013111A8,  // IBRIX
    0x0BD00BD0,  // Lustre
    0x0000564C,  // NCP
    0x00006969,  // NFS
    0x7461636F,  // OCFS2
    0x20030528,  // OrangeFS
    0xAAD7AAEA,  // PanFS
    0x7C7C6673,  // Parallels
    0x01021997,  // Plan 9
    0x0000517B,  // SMB
    0xFE534D42,  // SMB2
    0xBEEFDEAD,  // StorNext
    0x786F4256,  // VirtualBox
    0xBACBACBC,  // VMware
    0x18031977,  // WekaFS
});

constexpr uint64_t mount_root_attribute = 0x2000;  // since Linux 5.8

std::optional<uint64_t> mount_id(int descriptor) {
  return number_in_proc(concat("/proc/thread-self/fdinfo/", descriptor).c_str(), "\nmnt_id:", 10);
}

struct statfs file_system_of(int descriptor, const Path& path) {
  struct statfs status {};
  if (fstatfs(descriptor, &status) != 0) fail_with(errno, path, "inspect its file system");
  return status;
}

FileTime time_of(statx_timestamp stamp) {
  return stamp.tv_sec * second + stamp.tv_nsec;
}

// Of the top directory of the mount that `directory` is in. 0 if the system will not say.
FileTime birth_of_mount(int directory) {
  for (std::string way = ".";; way += "/..") {  // a way that has grown too long is refused
    struct statx status {};
    if (statx(directory, way.c_str(), 0, STATX_BTIME, &status) != 0 || (status.stx_mask & STATX_BTIME) == 0 ||
        (status.stx_attributes_mask & mount_root_attribute) == 0)
      return 0;
    if ((status.stx_attributes & mount_root_attribute) != 0) return time_of(status.stx_btime);
  }
}

}  // namespace

// The kernel does not tell a file's layer. But an overlay's top directory has the upper layer's time of birth, and
// whatever is in that layer has changed since.
uint64_t bytes_copied_to_write(const Path& path) {
  const At at(path);
  Description directory;
  struct statx status {};
  if (!open_parent(directory, at, O_PATH) ||
      static_cast<uint32_t>(file_system_of(directory.descriptor(), path).f_type) != overlay ||
      statx(at.directory, at.name, AT_SYMLINK_NOFOLLOW, STATX_SIZE | STATX_CTIME, &status) != 0)
    return 0;
  return time_of(status.stx_ctime) < birth_of_mount(directory.descriptor()) ? status.stx_size : 0;
}

uint64_t File::disk_room() const {
  const struct statfs status = file_system_of(descriptor_, path_);
  return status.f_blocks == 0 ? UINT64_MAX : status.f_bavail * status.f_frsize;  // some have no size
}

FileSystemKind File::file_system() const {
  const auto type = static_cast<uint32_t>(file_system_of(descriptor_, path_).f_type);
  if (std::ranges::count(network_types, type) != 0) return FileSystemKind::network;
  if (type == tmpfs) return FileSystemKind::memory;
  if (type == xfs) return FileSystemKind::reads_wait;
  return type == overlay ? FileSystemKind::overlay : FileSystemKind::local;
}

// One that is stacked on another may map the file beneath.
bool File::mappings_keep_locks() const {
  const auto type = static_cast<uint32_t>(file_system_of(descriptor_, path_).f_type);
  return std::ranges::count(plain_types, type) != 0;
}

DirectoryKey DirectoryKey::of(int directory) {
  const std::optional<FileStatus> status = status_of(directory);
  if (!status) return {};
  struct statfs mount {};
  if (fstatfs(directory, &mount) == 0 &&
      std::ranges::count(plain_types, static_cast<uint32_t>(mount.f_type)) != 0)
    return {status->identity, 0, ""};
  std::error_code error;
  std::string place = std::filesystem::read_symlink(concat("/proc/thread-self/fd/", directory), error);
  if (error) return {status->identity, status->rights, std::nullopt};
  return {status->identity, 0, std::move(place)};
}

bool File::is_mounted_alone() const {
  struct statx status {};
  if (statx(checked_descriptor(), "", AT_EMPTY_PATH, 0, &status) != 0) fail_with(errno, path_, "inspect");
  if ((status.stx_attributes_mask & mount_root_attribute) != 0)
    return (status.stx_attributes & mount_root_attribute) != 0;
  Description directory;
  if (!open_parent(directory, At(path_), O_PATH)) fail_with(errno, path_, "inspect its directory");
  const std::optional<uint64_t> own = mount_id(descriptor_), around = mount_id(directory.descriptor());
  return own && around && own != around;
}

}  // namespace wharf::platform
