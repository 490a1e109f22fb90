#include "platform/linux/rights.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <map>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "platform/linux/affinity.h"
#include "platform/linux/proc.h"

namespace wharf::platform {
namespace {

constexpr const char* list_attribute = "system.posix_acl_access";
constexpr uint16_t read_write = ACL_READ | ACL_WRITE;
constexpr uint32_t no_id = ACL_UNDEFINED_ID;  // which stands for overflow_id in a list

// What each class of user may do, by tag and id, which is the order that the kernel wants. It has no mask.
using Who = std::pair<uint16_t, uint32_t>;
using AccessList = std::map<Who, uint16_t>;
constexpr Who the_owner{ACL_USER_OBJ, no_id}, the_group{ACL_GROUP_OBJ, no_id}, others{ACL_OTHER, no_id};

struct Rights {
  uint32_t uid, gid, mode, links;
  AccessList list;
  int descriptor = -1;
};

// One that was opened with O_PATH shows it only through /proc.
ssize_t read_list(int file, std::span<char> into) {
  const ssize_t size = fgetxattr(file, list_attribute, into.data(), into.size());
  if (size >= 0 || errno != EBADF) return size;
  return getxattr(concat("/proc/self/fd/", file).c_str(), list_attribute, into.data(), into.size());
}

// If `only` is given, that right stands for both reading and writing.
Rights rights_of(int file, std::optional<Right> only = std::nullopt) {
  const auto of = [&](uint32_t bits) -> uint16_t {
    if (!only) return bits & read_write;
    return (bits & static_cast<uint32_t>(*only)) != 0 ? read_write : 0;
  };
  struct statx status {};
  statx(file, "", AT_EMPTY_PATH, STATX_UID | STATX_GID | STATX_TYPE | STATX_MODE | STATX_NLINK, &status);
  std::vector<char> bytes(S_ISLNK(status.stx_mode) ? 0 : std::max<ssize_t>(0, read_list(file, {})));
  if (!bytes.empty()) bytes.resize(std::max<ssize_t>(0, read_list(file, bytes)));
  // Where there is a list, the group's bits of the mode are its mask.
  const uint16_t group_bits = of(status.stx_mode >> 3);
  AccessList list;
  for (size_t at = sizeof(posix_acl_xattr_header); at < bytes.size(); at += sizeof(posix_acl_xattr_entry)) {
    const auto entry = load<posix_acl_xattr_entry>(&bytes[at]);
    if ((entry.e_tag & (ACL_USER | ACL_GROUP_OBJ | ACL_GROUP)) != 0)
      list.try_emplace({entry.e_tag, entry.e_id}, group_bits).first->second &= of(entry.e_perm);
  }
  list.try_emplace(the_group, group_bits);
  list[the_owner] = of(status.stx_mode >> 6);
  list[others] = of(status.stx_mode);
  return {status.stx_uid, status.stx_gid, status.stx_mode, status.stx_nlink, std::move(list), file};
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

// The same for those who have no entry of their own, which would come first.
uint16_t least_rights_of_unnamed(AccessList list) {
  std::erase_if(list, [](const auto& entry) { return entry.first.first == ACL_USER; });
  return least_rights(list);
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

bool maps_every_id(const char* map_path) {
  return start_of_proc_file(map_path).ends_with(" 4294967295\n");
}

// The overflow id is a real one only in a namespace that maps every id.
uint32_t certain(uint32_t id, const char* map_path) {
  return id != overflow_id || maps_every_id(map_path) ? id : no_id;
}

Rights certain_rights_of(int file, std::optional<Right> only = std::nullopt) {
  Rights rights = rights_of(file, only);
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
    const uint16_t groups = std::exchange(list[the_group], least_rights_of_unnamed(list));
    list[{ACL_GROUP, model.gid}] |= groups;
  }
  if (file.uid != model.uid) list[{ACL_USER, model.uid}] = model.list.at(the_owner) | ACL_READ;
  return list;
}

// Each group's id and rights, the file's own among them.
std::vector<std::pair<uint32_t, uint16_t>> groups_of(const Rights& file) {
  std::vector<std::pair<uint32_t, uint16_t>> groups{{file.gid, file.list.at(the_group)}};
  for (const auto& [who, rights] : file.list) {
    if (who.first == ACL_GROUP) groups.emplace_back(who.second, rights);
  }
  return groups;
}

// Whatever groups that user is in.
bool surely_may_read(const Rights& file, uint32_t uid) {
  if (uid == 0 || uid == file.uid) return true;
  const auto entry = file.list.find({ACL_USER, uid});
  return ((entry != file.list.end() ? entry->second : least_rights_of_unnamed(file.list)) & ACL_READ) != 0;
}

// Attributes of the model, which only its writers can set.
constexpr std::string_view note_prefix = "user.wharf.", member = "member.", nonmember = "nonmember.";

// An id means another user in each namespace, so the name says which that is.
std::string note(std::string_view kind, uint32_t uid, uint32_t gid) {
  const char* const map_path = "/proc/self/uid_map";
  const uint64_t space =
      maps_every_id(map_path) ? 0 : checksum(std::string_view(start_of_proc_file(map_path)));
  return concat(note_prefix, kind, uid, ".", gid, ".", std::hex, space);
}

// On a side file whose maker could not name the main file's owner in its list.
constexpr const char* owner_unmapped = "user.wharf.owner-unmapped";

bool has_note(const Rights& model, const std::string& name) {
  return fgetxattr(model.descriptor, name.c_str(), nullptr, 0) >= 0;
}

void set_note(int model, const char* name) {
  fsetxattr(model, name, "", 0, XATTR_CREATE);
}

bool is_our_group(uint32_t gid) {
  return gid == getegid() || group_member(gid) != 0;
}

bool group_may_write(const Rights& model, uint32_t gid) {
  return std::ranges::count(groups_of(model), std::pair(gid, read_write)) != 0;
}

// Only a member may give a file a group, so the file's group shows that its owner is one.
bool shows_owner_may_write(const Rights& model, const Rights& file, bool group_is_evidence) {
  if (file.uid == 0 || file.uid == model.uid) return true;
  if (const auto entry = model.list.find({ACL_USER, file.uid}); entry != model.list.end())
    return entry->second == read_write;
  const auto is_no_bar = [&](const auto& entry) {
    return entry.second == read_write || has_note(model, note(nonmember, file.uid, entry.first));
  };
  return (group_is_evidence && group_may_write(model, file.gid)) ||
         (model.list.at(others) == read_write && std::ranges::all_of(groups_of(model), is_no_bar));
}

bool owner_may_write(const Rights& model, const Rights& file, bool group_is_evidence) {
  return file.uid == geteuid() || shows_owner_may_write(model, file, group_is_evidence);
}

// Whether a file's owner may have got its group from the directory, and have no right to the model by another.
bool gives_group_to_outsiders(int directory, const Rights& model, const Rights& file) {
  Rights around = rights_of(directory);
  if ((around.mode & S_ISGID) == 0 || around.gid != file.gid) return false;
  const bool list_is_unknown = fgetxattr(directory, list_attribute, nullptr, 0) < 0 && errno == EBADF;
  if (list_is_unknown || around.uid == file.uid || (around.list[{ACL_USER, file.uid}] & ACL_WRITE) != 0 ||
      (around.list[others] & ACL_WRITE) != 0)
    return true;
  return std::ranges::any_of(groups_of(around), [&](const auto& entry) {
    return (entry.second & ACL_WRITE) != 0 && !group_may_write(model, entry.first);
  });
}

bool is_in_group_database(uint32_t uid, uint32_t gid) {
  const Uncancellable uncancellable;
  std::vector<char> text(16 << 10);
  passwd user{}, *found = nullptr;
  if (getpwuid_r(uid, &user, text.data(), text.size(), &found) != 0 || found == nullptr) return false;
  std::vector<gid_t> groups(NGROUPS_MAX);
  int count = NGROUPS_MAX;
  return getgrouplist(user.pw_name, user.pw_gid, groups.data(), &count) > 0 &&
         std::count(groups.begin(), groups.begin() + count, gid) != 0;
}

bool is_known_member(const Rights& model, const Rights& file) {
  return has_note(model, note(member, file.uid, file.gid)) || is_in_group_database(file.uid, file.gid);
}

// By the group of a file of that user's, unless its directory gives that to outsiders too, or by its being in a directory
// where only members can create files.
bool owner_is_in(uint32_t gid, const Rights& file, int directory) {
  Rights around = rights_of(directory);
  const bool admits_outsiders =
      ((around.list[{ACL_USER, file.uid}] | around.list[others]) & ACL_WRITE) != 0 ||
      std::ranges::any_of(groups_of(around), [&](const auto& entry) {
        return entry.first != gid && (entry.second & ACL_WRITE) != 0;
      });
  if (gid == file.gid && !(admits_outsiders && (around.mode & S_ISGID) != 0 && around.gid == gid))
    return true;
  return (!admits_outsiders && around.uid != file.uid && group_may_write(around, gid)) ||
         is_in_group_database(file.uid, gid);
}

bool lets_owner_read(const Rights& model, const Rights& file, int directory) {
  if (surely_may_read(model, file.uid)) return true;
  return !model.list.contains({ACL_USER, file.uid}) &&
         std::ranges::any_of(groups_of(model), [&](const auto& entry) {
           return (entry.second & ACL_READ) != 0 && owner_is_in(entry.first, file, directory);
         });
}

// The list with the owner and the group under their ids, so that those of two files can be compared.
AccessList by_id(const Rights& file) {
  AccessList list{{{ACL_USER, file.uid}, read_write}, {{ACL_GROUP, file.gid}, file.list.at(the_group)}};
  for (const auto& [who, rights] : file.list) {
    if (who.first == ACL_USER || who.first == ACL_GROUP)
      list[{who.first, who.second == no_id ? overflow_id : who.second}] |= rights;
  }
  list[others] = file.list.at(others);
  return list;
}

// The least that `model` gives to anyone who falls under the entry `who` of `file`, whatever groups they are in.
// Both lists are by_id.
uint16_t assured(const AccessList& model, const AccessList& file, Who who) {
  if (who.first == ACL_USER && model.contains(who)) return model.at(who);
  uint16_t least = read_write;
  for (const auto& [other, rights] : model) {
    const bool may_apply = other.first == ACL_USER ? who.first != ACL_USER && !file.contains(other)
                           : who == others         ? !file.contains(other)
                                                   : !model.contains(who);
    if (other == who || may_apply) least &= rights;
  }
  return least;
}

// What someone other than its owner may be able to do with the file, and not with the model.
uint16_t rights_beyond(const Rights& model, const Rights& file) {
  const AccessList allowed = by_id(model), granted = by_id(file);
  uint16_t beyond = 0;
  for (const auto& [who, rights] : granted) {
    if (who != Who{ACL_USER, file.uid}) beyond |= rights & ~assured(allowed, granted, who);
  }
  return beyond;
}

// A filter may end a process for this call, so one that has a filter does not make it in vain.
bool change_owner(int file, uint32_t uid, uint32_t gid) {
  const bool in_vain = geteuid() != 0 && (uid != no_id || !is_our_group(gid));
  return !(in_vain && has_call_filter()) && fchown(file, uid, gid) == 0;
}

// A user who is let in by a group takes that one, as the evidence for owner_may_write.
void take_group(const Rights& model, int file) {
  const auto take = [&](uint32_t gid) { return gid != no_id && change_owner(file, no_id, gid); };
  if (take(model.gid) && model.list.at(the_group) == read_write) return;
  if (geteuid() == 0 || geteuid() == model.uid) return;
  for (const auto& [who, rights] : model.list) {
    if (who.first == ACL_GROUP && rights == read_write && take(who.second)) return;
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
  return number_in_proc("/proc/thread-self/status", "\nUmask:", 8).value_or(0777);
}

// Takes from everyone but the owner what `limit` may deny them. A named user who is left with nothing loses the entry,
// and so keeps what a group gives.
void narrow(Rights& file, const Rights& limit) {
  const AccessList allowed = by_id(limit);
  for (const auto& [who, rights] : AccessList(file.list)) {
    if (who.first == ACL_USER && rights != 0 && !allowed.contains(who) && assured(allowed, {}, who) == 0)
      drop_entry(file.list, who);
  }
  const AccessList granted = by_id(file);
  for (auto& [who, rights] : file.list) {
    if (who != the_owner)
      rights &= assured(allowed, granted, who == the_group ? Who{ACL_GROUP, file.gid} : who);
  }
}

// The owner comes last, since root may lack the right to change the list of another's file.
void take_rights(int model, const Rights& wanted, int file, uint32_t umask) {
  const auto list_of = [&](const Rights& copy) {
    AccessList list = list_for(wanted, copy);
    for (auto& [who, rights] : list) {
      if (who != the_owner) rights &= ~(who == others ? umask : umask >> 3);
    }
    return list;
  };
  Rights own = rights_of(file);
  if (own.links > 1) return;  // under another name it may be somebody else's file
  // Someone who could tell the groups apart has been here.
  if (wanted.gid == no_id && own.gid == overflow_id && own.list == rights_of(model).list) return;
  // Another user's file loses its owner together with the group that vouches for that owner.
  if (own.uid != geteuid() && own.uid != wanted.uid && own.gid != wanted.gid && wanted.uid != no_id) {
    set_list(file, own, list_of(own));
    change_owner(file, wanted.uid, wanted.gid);
    own = rights_of(file);
  }
  if (own.gid != wanted.gid || !shows_owner_may_write(wanted, own, true)) {
    take_group(wanted, file);
    own = rights_of(file);
  }
  set_list(file, own, list_of(own));
  if (own.uid == wanted.uid || wanted.uid == no_id || !change_owner(file, wanted.uid, no_id)) return;
  own = rights_of(file);
  set_list(file, own, list_of(own));
}

}  // namespace

void copy_rights(int model, int file) {
  const Rights wanted = certain_rights_of(model);
  if (wanted.uid == no_id) set_note(file, owner_unmapped);
  take_rights(model, wanted, file, 0);
}

bool may_be_unmapped_user(uint32_t uid) {
  return certain(uid, "/proc/self/uid_map") == no_id;
}

void copy_rights_to_output(std::span<const int> sources, std::span<const int> directories, int file,
                           std::optional<int> replaced, GivenTo owner) {
  Rights wanted = certain_rights_of(sources.back());
  for (const int source : sources) {
    const Rights limit = certain_rights_of(source);
    if (limit.uid != wanted.uid) owner = GivenTo::caller;
    narrow(wanted, limit);
  }
  for (const int directory : directories) narrow(wanted, certain_rights_of(directory, Right::enter));
  if (replaced) narrow(wanted, certain_rights_of(*replaced));
  if (owner == GivenTo::caller) wanted.uid = rights_of(file).uid;
  take_rights(sources.back(), wanted, file, current_umask());
}

bool has_other_readers(int file, int model) {
  return (rights_beyond(rights_of(model), rights_of(file)) & ACL_READ) != 0;
}

bool grants_no_more(int model, int file) {
  const Rights wanted = rights_of(model), own = rights_of(file);
  return owner_may_write(wanted, own, true) && rights_beyond(wanted, own) == 0;
}

bool owner_may_read(int model, int file, int directory) {
  const Rights wanted = rights_of(model), own = certain_rights_of(file);
  if (own.uid == geteuid() || lets_owner_read(wanted, own, directory)) return true;
  if (own.uid == no_id || has_note(wanted, owner_unmapped)) return true;
  // With no lists a teammate can grant only the group, and a root that may not give files away grants nothing.
  const bool has_its_group = wanted.gid == own.gid && (wanted.list.at(the_group) & ACL_READ) != 0;
  const bool is_roots_side_file = wanted.uid == 0 && (wanted.mode & S_ISVTX) != 0;
  return (has_its_group || is_roots_side_file) && read_list(file, {}) < 0 && errno == ENOTSUP;
}

bool owner_has(Right right, int place, int link, int directory) {
  return lets_owner_read(rights_of(place, right), rights_of(link), directory);
}

Owner judge_owner(int model, int file, int directory) {
  const Rights wanted = certain_rights_of(model), own = rights_of(file);
  if (own.uid == wanted.uid || own.uid == 0) return Owner::same;
  if (owner_may_write(wanted, own, false)) return Owner::writer;
  if (!owner_may_write(wanted, own, true)) return Owner::stranger;
  const bool in_doubt = gives_group_to_outsiders(directory, wanted, own) && !is_known_member(wanted, own);
  return in_doubt ? Owner::maybe_writer : Owner::writer;
}

void note_membership(int model, int directory) {
  const Rights around = rights_of(directory), own{geteuid(), around.gid, 0, 0, {}};
  const Rights wanted = certain_rights_of(model);
  if (own.uid == 0 || own.uid == wanted.uid) return;
  if ((around.mode & S_ISVTX) != 0 && is_our_group(own.gid) &&
      gives_group_to_outsiders(directory, wanted, own))
    set_note(model, note(member, own.uid, own.gid).c_str());
  if (wanted.list.at(others) != read_write) return;
  for (const auto& [gid, rights] : groups_of(wanted)) {
    if (rights != read_write && gid != no_id && !is_our_group(gid))
      set_note(model, note(nonmember, own.uid, gid).c_str());
  }
}

void copy_membership_notes(int model, int file) {
  std::vector<char> names(XATTR_LIST_MAX);
  const ssize_t size = flistxattr(model, names.data(), names.size());
  for (ssize_t at = 0; at < size; at += std::ssize(std::string_view(&names[at])) + 1) {
    const auto is_a = [&](std::string_view kind) {
      return std::string_view(&names[at]).starts_with(concat(note_prefix, kind));
    };
    if (is_a(member) || is_a(nonmember)) set_note(file, &names[at]);
  }
}

}  // namespace wharf::platform
