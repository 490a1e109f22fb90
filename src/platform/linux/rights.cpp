#include "platform/linux/rights.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "platform/linux/description.h"

namespace wharf::platform {
namespace {

constexpr const char* list_attribute = "system.posix_acl_access";
constexpr uint16_t read_write = ACL_READ | ACL_WRITE;
// The kernel shows an id that our user namespace does not map as the first in a list, and as the second
// elsewhere.
constexpr uint32_t no_id = ACL_UNDEFINED_ID, overflow_id = 65534;

// What each class of user may do, by tag and id, which is the order that the kernel wants. It has no mask.
using Who = std::pair<uint16_t, uint32_t>;
using AccessList = std::map<Who, uint16_t>;
constexpr Who the_owner{ACL_USER_OBJ, no_id}, the_group{ACL_GROUP_OBJ, no_id}, others{ACL_OTHER, no_id};

struct Rights {
  uint32_t uid, gid, mode, links;
  AccessList list;
};

Rights rights_of(int file) {
  struct statx status {};
  statx(file, "", AT_EMPTY_PATH, STATX_UID | STATX_GID | STATX_MODE | STATX_NLINK, &status);
  std::vector<char> bytes(std::max<ssize_t>(0, fgetxattr(file, list_attribute, nullptr, 0)));
  if (!bytes.empty())
    bytes.resize(std::max<ssize_t>(0, fgetxattr(file, list_attribute, bytes.data(), bytes.size())));
  // Where there is a list, the group's bits of the mode are its mask.
  const uint16_t group_bits = status.stx_mode >> 3 & read_write;
  AccessList list;
  for (size_t at = sizeof(posix_acl_xattr_header); at < bytes.size(); at += sizeof(posix_acl_xattr_entry)) {
    const auto entry = load<posix_acl_xattr_entry>(&bytes[at]);
    if ((entry.e_tag & (ACL_USER | ACL_GROUP_OBJ | ACL_GROUP)) != 0)
      list.try_emplace({entry.e_tag, entry.e_id}, group_bits).first->second &= entry.e_perm;
  }
  list.try_emplace(the_group, group_bits);
  list[the_owner] = status.stx_mode >> 6 & read_write;
  list[others] = status.stx_mode & read_write;
  return {status.stx_uid, status.stx_gid, status.stx_mode, status.stx_nlink, std::move(list)};
}

// A list that names nobody becomes a plain mode, and replaces any that the file inherited.
bool write_list(int file, AccessList list) {
  if (list.size() > 3) list[{ACL_MASK, no_id}] = read_write;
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
  for (const auto& [who, allowed] : list) rights &= who == the_owner ? read_write : allowed;
  return rights;
}

// Whoever loses their entry falls under a wider one, which must then give no more than they had.
void drop_entry(AccessList& list, Who who) {
  const auto entry = list.extract(who);
  if (!entry) return;
  for (auto& [wider, rights] : list) {
    if (wider == others || (who.first == ACL_USER && wider.first > ACL_USER)) rights &= entry.mapped();
  }
}

void drop_unmapped(AccessList& list) {
  drop_entry(list, {ACL_USER, no_id});
  drop_entry(list, {ACL_GROUP, no_id});
}

// The overflow id is a real one only in a namespace that maps every id.
uint32_t certain(uint32_t id, const char* map_path) {
  if (id != overflow_id) return id;
  std::array<char, 64> text{};
  if (Description map; map.open([&] { return open(map_path, O_RDONLY | O_CLOEXEC); }))
    uninterrupted([&] { return read(map.descriptor(), text.data(), text.size() - 1); });
  return std::string_view(text.data()).ends_with(" 4294967295\n") ? id : no_id;
}

Rights certain_rights_of(int file) {
  Rights rights = rights_of(file);
  rights.uid = certain(rights.uid, "/proc/self/uid_map");
  rights.gid = certain(rights.gid, "/proc/self/gid_map");
  drop_unmapped(rights.list);
  return rights;
}

// The model's list, for a file with another owner or group. The model's own are then named in it.
AccessList list_for(const Rights& model, const Rights& file) {
  AccessList list = model.list;
  list[the_owner] = read_write;
  if (file.gid != model.gid) {
    const uint16_t groups = std::exchange(list[the_group], least_rights(list));
    list[{ACL_GROUP, model.gid}] |= groups;
  }
  if (file.uid != model.uid) list[{ACL_USER, model.uid}] = model.list.at(the_owner) | ACL_READ;
  return list;
}

// Only a member may give a file a group, so the file's group shows that its owner is one.
bool owner_may_read(const Rights& model, const Rights& file, bool group_is_evidence) {
  if (file.uid == 0 || file.uid == model.uid || file.uid == geteuid()) return true;
  auto entry = model.list.find({ACL_USER, file.uid});
  if (entry == model.list.end() && group_is_evidence)
    entry = model.list.find(file.gid == model.gid ? the_group : Who{ACL_GROUP, file.gid});
  return ((entry == model.list.end() ? least_rights(model.list) : entry->second) & ACL_READ) != 0;
}

// A user who is let in by a group takes that one, as the evidence for owner_may_read.
void take_group(const Rights& model, int file) {
  const auto take = [&](uint32_t gid) { return gid != no_id && fchown(file, no_id, gid) == 0; };
  if (take(model.gid) && (model.list.at(the_group) & ACL_READ) != 0) return;
  if (geteuid() == 0 || geteuid() == model.uid) return;
  for (const auto& [who, rights] : model.list) {
    if (who.first == ACL_GROUP && (rights & ACL_READ) != 0 && take(who.second)) return;
  }
}

void set_list(int file, const Rights& own, AccessList list) {
  drop_unmapped(list);
  if (list == own.list || write_list(file, list)) return;
  // The file system has no lists, or no room for one.
  while (list.size() > 3) {
    drop_entry(list, std::ranges::find_if(list, [](const auto& entry) {
                       return entry.first.second != no_id;
                     })->first);
  }
  const uint16_t groups =
      own.list.size() > 3 ? 0 : list[the_group];  // an inherited list takes it for its mask
  fchmod(file, (own.mode & S_ISVTX) | read_write << 6 | groups << 3 | list[others]);
}

// The umask call cannot read it without changing it for other threads. If it is unknown, it denies everything.
uint32_t current_umask() {
  std::array<char, 256> text{};
  if (Description status; status.open([] { return open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC); }))
    uninterrupted([&] { return read(status.descriptor(), text.data(), text.size() - 1); });
  constexpr std::string_view label = "\nUmask:";
  const size_t at = std::string_view(text.data()).find(label);
  return at == std::string_view::npos ? 0777 : std::strtoul(&text[at + label.size()], nullptr, 8);
}

// The owner comes last, since root may lack the right to change the list of another's file.
void take_rights(int model, int file, uint32_t umask, std::span<const int> limits) {
  const Rights wanted = certain_rights_of(model);
  const auto list_of = [&](const Rights& copy) {
    AccessList list = list_for(wanted, copy);
    for (auto& [who, rights] : list) {
      if (who != the_owner) rights &= ~(who == others ? umask : umask >> 3);
    }
    for (const int limit : limits) {
      const AccessList most = list_for(certain_rights_of(limit), copy);
      for (auto& [who, rights] : list)
        rights &= who != others && most.contains(who) ? most.at(who) : least_rights(most);
    }
    return list;
  };
  Rights own = rights_of(file);
  if (own.links > 1) return;  // under another name it may be somebody else's file
  // Someone who could tell the groups apart has been here.
  if (wanted.gid == no_id && own.gid == overflow_id && own.list == rights_of(model).list) return;
  if (own.gid != wanted.gid || !owner_may_read(wanted, own, true)) {
    take_group(wanted, file);
    own = rights_of(file);
  }
  set_list(file, own, list_of(own));
  if (own.uid == wanted.uid || wanted.uid == no_id || fchown(file, wanted.uid, no_id) != 0) return;
  own = rights_of(file);
  set_list(file, own, list_of(own));
}

}  // namespace

void copy_rights(int model, int file) {
  take_rights(model, file, 0, {});
}

void copy_rights_to_output(int model, int file, std::span<const int> limits) {
  take_rights(model, file, current_umask(), limits);
}

bool grants_no_more(int model, int file) {
  const Rights wanted = rights_of(model), own = rights_of(file);
  AccessList allowed = list_for(wanted, own);
  allowed[{ACL_USER, wanted.uid}] = read_write;
  AccessList granted = own.list;
  for (const auto& [who, rights] : allowed) {
    granted.try_emplace(who, own.list.at(others) | (who.first == ACL_USER ? own.list.at(the_group) : 0));
  }
  return owner_may_read(wanted, own, true) && std::ranges::all_of(granted, [&](const auto& entry) {
           const auto limit = allowed.find(entry.first);
           return (entry.second & ~(limit == allowed.end() ? least_rights(allowed) : limit->second) &
                   ACL_READ) == 0;
         });
}

bool owner_may_read(int model, int file, int directory) {
  constexpr uint32_t gives_group_to_all = S_ISGID | S_IWOTH;
  return owner_may_read(certain_rights_of(model), rights_of(file),
                        (rights_of(directory).mode & gives_group_to_all) != gives_group_to_all);
}

}  // namespace wharf::platform
