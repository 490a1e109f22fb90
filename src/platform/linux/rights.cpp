#include "platform/linux/rights.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace wharf::platform {
namespace {

constexpr const char* list_attribute = "system.posix_acl_access";
constexpr uint16_t read_write = ACL_READ | ACL_WRITE;
constexpr uint32_t nobody = ACL_UNDEFINED_ID;

// What each class of user may do, by tag and id, which is the order that the kernel wants. It has no mask.
using AccessList = std::map<std::pair<uint16_t, uint32_t>, uint16_t>;

struct statx owner_and_mode(int file) {
  struct statx status {};
  statx(file, "", AT_EMPTY_PATH, STATX_UID | STATX_GID | STATX_MODE | STATX_NLINK, &status);
  return status;
}

AccessList read_list(int file, mode_t mode) {
  std::vector<char> bytes(std::max<ssize_t>(0, fgetxattr(file, list_attribute, nullptr, 0)));
  if (!bytes.empty())
    bytes.resize(std::max<ssize_t>(0, fgetxattr(file, list_attribute, bytes.data(), bytes.size())));
  // Where there is a list, the group's bits of the mode are its mask.
  const uint16_t group_bits = mode >> 3 & read_write;
  AccessList list = {{{ACL_USER_OBJ, nobody}, static_cast<uint16_t>(mode >> 6 & read_write)},
                     {{ACL_GROUP_OBJ, nobody}, group_bits},
                     {{ACL_OTHER, nobody}, static_cast<uint16_t>(mode & read_write)}};
  for (size_t at = sizeof(posix_acl_xattr_header); at < bytes.size(); at += sizeof(posix_acl_xattr_entry)) {
    const auto entry = load<posix_acl_xattr_entry>(&bytes[at]);
    if ((entry.e_tag & (ACL_USER | ACL_GROUP_OBJ | ACL_GROUP)) != 0)
      list[{entry.e_tag, entry.e_id}] = entry.e_perm & group_bits;
  }
  return list;
}

// A list that names nobody becomes a plain mode, and replaces any that the file inherited.
bool write_list(int file, AccessList list) {
  if (list.size() > 3) list[{ACL_MASK, nobody}] = read_write;
  const posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
  std::vector<char> bytes(bytes_of(header).begin(), bytes_of(header).end());
  for (const auto& [who, rights] : list) {
    const posix_acl_xattr_entry entry{who.first, rights, who.second};
    bytes.insert(bytes.end(), bytes_of(entry).begin(), bytes_of(entry).end());
  }
  return fsetxattr(file, list_attribute, bytes.data(), bytes.size(), 0) == 0;
}

// What everyone but the owner may do, whichever entry applies to them.
uint16_t least_rights(const AccessList& list) {
  uint16_t rights = read_write;
  for (const auto& [who, allowed] : list) rights &= who.first == ACL_USER_OBJ ? read_write : allowed;
  return rights;
}

}  // namespace

void copy_rights(int model, int file) {
  const struct statx wanted = owner_and_mode(model);
  struct statx own = owner_and_mode(file);
  if (own.stx_nlink > 1) return;  // under another name it may be somebody else's file
  // Only root may give a file away, and only a member may set its group.
  if (own.stx_uid != wanted.stx_uid || own.stx_gid != wanted.stx_gid) {
    if (fchown(file, wanted.stx_uid, wanted.stx_gid) != 0)
      std::ignore = fchown(file, static_cast<uid_t>(-1), wanted.stx_gid);
    own = owner_and_mode(file);
  }

  // An owner or a group that could not be copied is named in the list instead.
  AccessList list = read_list(model, wanted.stx_mode);
  const uint16_t owners = std::exchange(list[{ACL_USER_OBJ, nobody}], read_write);
  if (own.stx_gid != wanted.stx_gid) {
    const uint16_t groups = std::exchange(list[{ACL_GROUP_OBJ, nobody}], least_rights(list));
    list[{ACL_GROUP, wanted.stx_gid}] |= groups;
  }
  const bool denies_some = list.size() > 3;
  if (own.stx_uid != wanted.stx_uid) list[{ACL_USER, wanted.stx_uid}] = owners;
  if (list == read_list(file, own.stx_mode) || write_list(file, list)) return;

  const uint16_t others = denies_some ? least_rights(list) : list[{ACL_OTHER, nobody}];
  const uint16_t groups = denies_some ? others : list[{ACL_GROUP_OBJ, nobody}];
  fchmod(file, (own.stx_mode & S_ISVTX) | read_write << 6 | groups << 3 | others);
}

}  // namespace wharf::platform
