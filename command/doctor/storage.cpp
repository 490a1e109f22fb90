// The file system, and the room on it.
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/environment.h"
#include "doctor/doctor.h"
#include "terminal.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* file_system = "file system";
// The types that statfs gives, some of which older kernel headers lack. An open also refuses rarer network file systems, and says so.
constexpr uint32_t fuse = 0x65735546, nfs = 0x6969, cifs = 0xFF534D42, smb2 = 0xFE534D42;
constexpr uint32_t overlay = 0x794C7630, tmpfs = 0x01021994, ramfs = 0x858458F6;
constexpr uint32_t ext4 = 0xEF53, xfs = 0x58465342, btrfs = 0x9123683E;
constexpr uint64_t room_min = 16 << 20;
constexpr uint64_t free_files_min = 16;

// The features are in the superblock, which only root may read. Anyone may read what these files show of them.
Findings faults_of_ext4(dev_t device) {
  std::error_code hidden;
  const fs::path name =
      fs::read_symlink(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)), hidden).filename();
  const std::string journal = kernel_text("/sys/fs/ext4" / name / "journal_task");
  const std::string options = kernel_text("/proc/fs/ext4" / name / "options");
  const std::string fast_commits = kernel_text("/proc/fs/ext4" / name / "fc_info");
  if (journal.empty() || options.empty()) {
    return {{Finding::unknown, file_system, "It is ext4, but /sys and /proc do not show its features here.",
             "Run this command on the host too."}};
  }
  Findings faults;
  if (journal.starts_with("<none>")) {
    faults.push_back({Finding::warning, file_system,
                      "It is ext4 with no journal, where a power cut can destroy a file that is growing.",
                      "Unmount it and run `tune2fs -O has_journal DEVICE`, or move the database."});
  }
  // With that feature, each sync counts as one or the other.
  if (!fast_commits.empty() && fast_commits.find("\n0 commits\n0 ineligible\n") == std::string::npos) {
    faults.push_back(
        {Finding::warning, file_system,
         "It is ext4 with fast_commit, which can lose synced writes if a power cut follows a disk error.",
         "Unmount it and run `tune2fs -O ^fast_commit DEVICE`, or move the database."});
  }
  if (options.find("\nnobarrier\n") != std::string::npos) {
    faults.push_back({Finding::warning, file_system,
                      "It is mounted with nobarrier, so a sync leaves commits in the disk's cache.",
                      "Mount it without that option, unless the cache survives a power cut."});
  }
  return faults;
}

Findings faults_of(uint32_t type, dev_t device) {
  if (std::ranges::count(std::array{fuse, nfs, cifs, smb2}, type) != 0) {
    return {{environment_allows_network_file_system() ? Finding::warning : Finding::problem, file_system,
             "It is a network or FUSE file system. Processes on two hosts or two mounts would overwrite each "
             "other's commits.",
             "Move the database to a local disk. To reach other hosts, use standbys."}};
  }
  if (type == overlay) {
    return {{Finding::warning, file_system,
             "It is an overlay, such as a container's own layer, which is deleted with the container.",
             "Put the database's directory on a volume."}};
  }
  if (type == tmpfs || type == ramfs) {
    return {{Finding::warning, file_system, "It is in memory, so the database is lost when the host stops.",
             "Move the database to a disk, unless its rows can be made again."}};
  }
  if (type == ext4) return faults_of_ext4(device);
  if (type == xfs || type == btrfs) return {};
  return {{Finding::unknown, file_system, "It is not ext4, XFS or btrfs, on which Wharf is tested.",
           "Make sure that it is local, and that its syncs reach the disk."}};
}

// Some file systems have no size, or no fixed number of files. They give 0 for it.
Finding judge_room(const struct statfs& mount, uint64_t main_file_bytes) {
  if (mount.f_blocks == 0) return {Finding::unknown, "room", "The file system gives no size."};
  if (mount.f_files != 0 && mount.f_ffree < free_files_min) {
    return {Finding::problem, "room", fmt::format("Only {} more files can be created.", mount.f_ffree),
            "Delete some other files. `df -i` shows the count."};
  }
  const uint64_t room = mount.f_bavail * mount.f_frsize;
  const uint64_t wanted = Options().log_bytes_max + main_file_bytes / 8;
  const std::string what = fmt::format("{} is free.", size_text(static_cast<double>(room)));
  if (room >= wanted) return {Finding::fine, "room", what};
  return {room < room_min ? Finding::problem : Finding::warning, "room", "Only " + what,
          fmt::format("Keep {} free for the log and for growth. Enlarge the disk, delete other files, or "
                      "erase rows and run `wharf compact`. Never delete the log.",
                      size_text(static_cast<double>(wanted)))};
}

}  // namespace

void check_storage(const fs::path& file, Findings& findings) {
  struct stat status {};
  struct statfs mount {};
  const fs::path judged = stat(file.c_str(), &status) == 0 ? file : file.parent_path() / ".";
  if (stat(judged.c_str(), &status) != 0 || statfs(judged.c_str(), &mount) != 0) {
    return findings.push_back({Finding::unknown, file_system,
                               fmt::format("The directory cannot be inspected: {}.", std::strerror(errno))});
  }
  const Findings faults = faults_of(static_cast<uint32_t>(mount.f_type), status.st_dev);
  if (faults.empty())
    findings.push_back({Finding::fine, file_system, "It is local, and has no known fault."});
  findings.insert(findings.end(), faults.begin(), faults.end());
  findings.push_back(judge_room(mount, status.st_size));
}

}  // namespace wharf::cli
