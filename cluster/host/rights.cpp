#include "host/rights.h"

#include <grp.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"
#include "net/sockets.h"
#include "platform/trust.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t keeps_group_out = 1 << 9;
constexpr uint32_t keeps_others_out = 1 << 10;
constexpr int group_shift = 11;

struct stat status_of(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) refuse_with_errno("look at " + path.string());
  return status;
}

bool has_access_list(const fs::path& path) {
  return getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

// Never 0, which is what release 0.8 sends. The last answer is kept, since a name server may be slow.
uint32_t digest_of_group(gid_t id) {
  thread_local std::pair<gid_t, uint32_t> last;
  if (last.second != 0 && last.first == id) return last.second;
  std::vector<char> room(1 << 20);
  group entry{};
  group* found = nullptr;
  getgrgid_r(id, &entry, room.data(), room.size(), &found);
  const std::string name = found != nullptr ? found->gr_name : std::to_string(id);
  last = {id, checksum(name) % (UINT32_MAX >> group_shift) + 1};
  return last.second;
}

// Whom the folders around it keep out, of that group's members and of the others. One that has an access list, or lets another
// group in, does so perhaps.
enum class How { perhaps, surely };
uint32_t kept_from(const fs::path& database, gid_t group, How how) {
  uint32_t kept = 0;
  for (fs::path folder = database; folder.has_relative_path();) {
    folder = folder.parent_path();
    struct stat status {};
    if (stat(folder.c_str(), &status) != 0) status = {};
    if (has_access_list(folder)) status.st_mode = how == How::surely ? ACCESSPERMS : 0;
    if (how == How::surely && status.st_gid != group && (status.st_mode & S_IXGRP) != 0) continue;
    if ((status.st_mode & (status.st_gid == group ? S_IXGRP : S_IXOTH)) == 0) kept |= keeps_group_out;
    if ((status.st_mode & S_IXOTH) == 0) kept |= keeps_others_out;
  }
  return kept;
}

// Among the file's present group and those of this process.
std::optional<gid_t> find_group(uint32_t digest, gid_t present) {
  std::vector<gid_t> groups(std::max(0, getgroups(0, nullptr)));
  groups.resize(std::max(0, getgroups(static_cast<int>(groups.size()), groups.data())));
  groups.insert(groups.begin(), {present, getegid()});
  const auto found = std::ranges::find(groups, digest, digest_of_group);
  return found == groups.end() ? std::nullopt : std::optional(*found);
}

}  // namespace

uint32_t describe_rights(const fs::path& database) {
  const struct stat status = status_of(database);
  return (status.st_mode & (has_access_list(database) ? 0 : DEFFILEMODE)) | S_IRUSR | S_IWUSR |
         kept_from(database, status.st_gid, How::perhaps) | digest_of_group(status.st_gid) << group_shift;
}

void give_peers_rights(const std::string& path, const fs::path& database,
                       const std::map<Name, Condition>& peers) {
  gid_t group = status_of(path).st_gid;
  for (const auto& [name, peer] : peers) group = find_group(peer.mode >> group_shift, group).value_or(group);
  // An operator who has given the folder a group to pass on has chosen who reads, as far as older peers can tell.
  const bool is_chosen = (status_of(database.parent_path()).st_mode & S_ISGID) != 0;
  const uint32_t kept_here = kept_from(database, group, How::surely);
  std::optional<uint32_t> mode;
  for (const auto& [name, peer] : peers) {
    if (peer.mode == 0) continue;
    const uint32_t digest = peer.mode >> group_shift, only_there = peer.mode & ~kept_here;
    uint32_t for_group = (only_there & keeps_group_out) != 0 ? 0 : peer.mode >> 3 & S_IRWXO;
    uint32_t for_others = (only_there & keeps_others_out) != 0 ? 0 : peer.mode & S_IRWXO;
    if (digest == 0 ? !is_chosen : digest != digest_of_group(group)) for_group = for_others &= for_group;
    mode = mode.value_or(DEFFILEMODE) & (for_group << 3 | for_others);
  }
  if (const auto file = platform::File::open(path, platform::Access::write))
    platform::give_mode(*file, mode.value_or(0), group);
}

}  // namespace wharf::cluster
