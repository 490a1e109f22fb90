#include "platform/linux/rights.h"

#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <linux/securebits.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "platform/linux/affinity.h"
#include "platform/linux/proc.h"
#include "platform/linux/signals_blocked.h"

namespace wharf::platform {
namespace {

constexpr const char* list_attribute = "system.posix_acl_access";
constexpr uint16_t read_write = ACL_READ | ACL_WRITE;
constexpr uint32_t overflow_id = 65534;  // how the kernel shows an id that our user namespace does not map
constexpr uint32_t no_id = ACL_UNDEFINED_ID;  // which stands for overflow_id in a list

// What each class of user may do, by tag and id, which is the order that the kernel wants. It has no mask.
using Who = std::pair<uint16_t, uint32_t>;
using AccessList = std::map<Who, uint16_t>;
constexpr Who the_owner{ACL_USER_OBJ, no_id}, the_group{ACL_GROUP_OBJ, no_id}, others{ACL_OTHER, no_id};

struct Rights {
  uint32_t uid, gid, mode, links;
  AccessList list;
  bool is_list_known;  // if not, `list` shows only the mode
};

// A file that was opened with O_PATH shows and takes its rights only this way.
std::string link_to(int file) {
  return concat("/proc/self/fd/", file);
}

ssize_t read_list(int file, std::span<char> into) {
  const ssize_t size = fgetxattr(file, list_attribute, into.data(), into.size());
  if (size >= 0 || errno != EBADF) return size;
  return getxattr(link_to(file).c_str(), list_attribute, into.data(), into.size());
}

// Empty if the file has no list, and nullopt if that cannot be told.
std::optional<std::vector<char>> list_bytes_of(int file) {
  for (std::vector<char> bytes;;) {
    const ssize_t size = read_list(file, bytes);
    if (size == 0 || (size < 0 && (errno == ENODATA || errno == ENOTSUP))) return std::vector<char>();
    if (size < 0 && (errno != ERANGE || bytes.empty())) return std::nullopt;
    const bool is_read = size > 0 && !bytes.empty();
    bytes.resize(std::max<ssize_t>(0, size));
    if (is_read) return bytes;
  }
}

// For a directory, the rights that are `needed` stand for both reading and writing.
Rights rights_of(int file, uint32_t needed = ACL_EXECUTE) {
  struct statx status {};
  statx(file, "", AT_EMPTY_PATH, STATX_UID | STATX_GID | STATX_TYPE | STATX_MODE | STATX_NLINK, &status);
  const auto of = [&](uint32_t bits) -> uint16_t {
    if (!S_ISDIR(status.stx_mode)) return bits & read_write;
    return (bits & needed) == needed ? read_write : 0;
  };
  const std::optional<std::vector<char>> found = list_bytes_of(file);
  const std::vector<char> bytes = found.value_or(std::vector<char>());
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
  return {status.stx_uid,   status.stx_gid,  status.stx_mode,
          status.stx_nlink, std::move(list), found.has_value()};
}

// A list that cannot be read may shut out anyone but the owner.
Rights least_rights_of(int file) {
  Rights rights = rights_of(file);
  if (!rights.is_list_known) rights.list[the_group] = rights.list[others] = 0;
  return rights;
}

// A list that names nobody becomes a plain mode, and replaces any that the file inherited.
bool write_list(int file, AccessList list) {
  uint16_t mask = ACL_READ;  // with none, the kernel would pass over the list
  for (const auto& [who, rights] : list) mask |= who == the_owner || who == others ? 0 : rights;
  if (list.size() > 3) list[{ACL_MASK, no_id}] = mask;
  const posix_acl_xattr_header header{POSIX_ACL_XATTR_VERSION};
  std::vector<char> bytes(bytes_of(header).begin(), bytes_of(header).end());
  for (const auto& [who, rights] : list) {
    const posix_acl_xattr_entry entry{who.first, rights, who.second};
    bytes.insert(bytes.end(), bytes_of(entry).begin(), bytes_of(entry).end());
  }
  return fsetxattr(file, list_attribute, bytes.data(), bytes.size(), 0) == 0 ||
         (errno == EBADF &&
          setxattr(link_to(file).c_str(), list_attribute, bytes.data(), bytes.size(), 0) == 0);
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

bool names_unmapped(const AccessList& list) {
  return list.contains({ACL_USER, no_id}) || list.contains({ACL_GROUP, no_id});
}

void drop_unmapped(AccessList& list) {
  drop_entry(list, {ACL_USER, no_id});
  drop_entry(list, {ACL_GROUP, no_id});
}

bool maps_every_id(const char* map_path) {
  return start_of_proc_file(map_path).ends_with(" 4294967295\n");
}

bool may_be_unmapped_group(uint32_t gid) {
  return gid == overflow_id && !maps_every_id("/proc/self/gid_map");
}

bool is_our_group(uint32_t gid) {
  return gid == getegid() || group_member(gid) != 0;
}

// A container maps the overflow id too, as its user "nobody", so the number does not say which is meant. But the kernel
// allows O_NOATIME only to a file's owner, or to root if that owner is mapped.
bool owner_is_mapped(int file, uint32_t owner) {
  if (owner != overflow_id || maps_every_id("/proc/self/uid_map")) return true;
  const int flags = fcntl(file, F_GETFL) & ~O_NOATIME;
  return fcntl(file, F_SETFL, flags | O_NOATIME) == 0 && fcntl(file, F_SETFL, flags) == 0;
}

// By the real user and group. It sets errno.
bool may_write(int file) {
  return access(link_to(file).c_str(), W_OK) == 0;
}

// The kernel lets root write a file that no entry opens to root only if the file's group is mapped too.
bool group_is_mapped(int file, const Rights& rights) {
  if (!may_be_unmapped_group(rights.gid)) return true;
  return getuid() == 0 && rights.uid != 0 && !is_our_group(overflow_id) && rights.list.size() == 3 &&
         (rights.list.at(others) & ACL_WRITE) == 0 && may_write(file);
}

// Whether we may write the file, which nothing but being in its group would allow.
bool is_in_group_of(int file, const Rights& rights) {
  const uint32_t us = getuid();
  const auto may_let_us_write = [&](const auto& entry) {
    const auto [tag, id] = entry.first;
    if ((entry.second & ACL_WRITE) == 0 || tag == ACL_GROUP_OBJ) return false;
    if (tag == ACL_USER_OBJ) return rights.uid == us;
    return tag == ACL_OTHER || id == no_id ||
           (tag == ACL_USER ? id == us : id == getgid() || is_our_group(id));
  };
  const bool capabilities_count = us == 0 || (prctl(PR_GET_SECUREBITS) & SECBIT_NO_SETUID_FIXUP) != 0;
  return !capabilities_count && rights.is_list_known && std::ranges::none_of(rights.list, may_let_us_write) &&
         may_write(file);
}

// Then all files that show the overflow id, and whose groups we are in, have the same group.
bool has_one_overflow_group() {
  std::vector<gid_t> groups(std::max(0, getgroups(0, nullptr)));
  if (getgroups(static_cast<int>(groups.size()), groups.data()) != std::ssize(groups)) return false;
  groups.push_back(getgid());
  return std::ranges::count(groups, overflow_id) == 1;
}

// With no_id for an owner or group that may be unmapped, who must not be taken for "nobody".
Rights certain_rights_of(int file) {
  Rights rights = least_rights_of(file);
  if (!group_is_mapped(file, rights)) rights.gid = no_id;
  if (!owner_is_mapped(file, rights.uid)) rights.uid = no_id;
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

void set_list(int file, const Rights& own, AccessList list) {
  drop_unmapped(list);
  // A list that cannot be read back would show only its mask, and so would look open.
  if (!own.is_list_known &&
      std::ranges::count_if(list, [](const auto& entry) { return entry.second != 0; }) == 1)
    std::erase_if(list, [](const auto& entry) { return entry.first.second != no_id; });
  if (list == own.list || write_list(file, list)) return;
  // The file system has no lists, or no room for one.
  while (list.size() > 3) {
    drop_entry(list, std::ranges::find_if(list, [](const auto& entry) {
                       return entry.first.second != no_id;
                     })->first);
  }
  const uint16_t groups =
      own.list.size() > 3 ? 0 : list[the_group];  // an inherited list takes it for its mask
  const mode_t mode = (own.mode & S_ISVTX) | read_write << 6 | groups << 3 | list[others];
  if (fchmod(file, mode) != 0 && errno == EBADF) chmod(link_to(file).c_str(), mode);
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

// A filter may end a process for any chown, as systemd's "~@privileged" does. So under one an access list serves, unless
// root has made the file for another user. For a file that is to stay, the call is left to a child.
enum class Chown { if_root_must, if_permitted };

// The child has the same filter, so it is ended where this process would be. It leaves no core, and since its end sends no
// signal, the program's own waits do not see it. Its process shares the descriptors, and so keeps none open.
bool try_chown_in_child(int file, uint32_t uid, uint32_t gid) {
  const SignalsBlocked blocked;
  const auto child = static_cast<pid_t>(syscall(SYS_clone, CLONE_FILES, 0L, 0L, 0L, 0L));
  if (child == 0) {
    const uint64_t every_signal = UINT64_MAX;
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &every_signal, nullptr, sizeof every_signal);
    syscall(SYS_prctl, PR_SET_DUMPABLE, 0L, 0L, 0L, 0L);
    syscall(SYS_exit_group, syscall(SYS_fchown, file, uid, gid) == 0 ? 0 : 1);
  }
  int status = 0;
  return child > 0 && uninterrupted([&] { return waitpid(child, &status, __WALL); }) == child && status == 0;
}

// The owner comes last, since root may lack the right to change the list of another's file.
void take_rights(const Rights& wanted, int file, uint32_t umask, Chown under_a_filter) {
  const auto list_of = [&](const Rights& copy) {
    AccessList list = list_for(wanted, copy);
    for (auto& [who, rights] : list) {
      if (who != the_owner) rights &= ~(who == others ? umask : umask >> 3);
    }
    return list;
  };
  Rights own = rights_of(file);
  // Under another name it may be somebody else's file, which root must not give away.
  const bool is_linked = own.links > 1;
  if (is_linked && own.uid != wanted.uid && own.uid != geteuid()) return;
  const bool other_owner = !is_linked && own.uid != wanted.uid && wanted.uid != no_id;
  const auto try_chown = [&](uint32_t uid, uint32_t gid) {
    const bool is_root = geteuid() == 0;
    const bool is_worth_it = under_a_filter == Chown::if_root_must
                                 ? is_root && other_owner
                                 : is_root || (uid == no_id && is_our_group(gid));
    const bool is_filtered = has_call_filter();
    if (is_filtered && !is_worth_it) return false;
    const bool in_child = is_filtered && under_a_filter == Chown::if_permitted;
    const bool has_changed = in_child             ? try_chown_in_child(file, uid, gid)
                             : S_ISSOCK(own.mode) ? fchownat(file, "", uid, gid, AT_EMPTY_PATH) == 0
                                                  : fchown(file, uid, gid) == 0;
    if (!has_changed) return false;
    own = rights_of(file);
    return true;
  };
  if (own.gid != wanted.gid && wanted.gid != no_id) try_chown(no_id, wanted.gid);
  set_list(file, own, list_of(own));
  if (other_owner && try_chown(wanted.uid, no_id)) set_list(file, own, list_of(own));
}

// Only a change of rights or names, and no write, leaves a file's two times apart.
bool may_have_new_rights(int model, int file) {
  struct stat theirs {};
  struct stat own {};
  if (fstat(model, &theirs) != 0 || fstat(file, &own) != 0) return true;
  const auto at = [](const timespec& time) { return std::pair(time.tv_sec, time.tv_nsec); };
  return at(theirs.st_ctim) != at(theirs.st_mtim) && at(theirs.st_ctim) > at(own.st_ctim);
}

// Unmapped ids all look alike. If the file has them where the model does, someone who could tell them apart put them there.
bool seems_to_have_rights_of(int model, int file) {
  Rights theirs = least_rights_of(model);
  const Rights own = rights_of(file);
  if (theirs.gid != overflow_id && !names_unmapped(theirs.list)) return false;
  if (own.gid != overflow_id && !group_is_mapped(model, theirs)) theirs.gid = no_id;
  return own.list == list_for(theirs, own) && !may_have_new_rights(model, file);
}

// Whether the model's list lets that user write it in no group that they might be in.
bool shuts_out(const Rights& model, uint32_t uid) {
  if (uid == 0 || uid == geteuid()) return false;
  const AccessList list = by_id(model);
  if (const auto entry = list.find({ACL_USER, uid}); entry != list.end()) return entry->second != read_write;
  return std::ranges::none_of(
      list, [](const auto& entry) { return entry.first.first != ACL_USER && entry.second == read_write; });
}

// The entry that applies to them, if they are in no other group.
Who entry_for(const Maker& maker, const AccessList& list_by_id) {
  if (maker.user && list_by_id.contains({ACL_USER, *maker.user})) return {ACL_USER, *maker.user};
  if (maker.group && list_by_id.contains({ACL_GROUP, *maker.group})) return {ACL_GROUP, *maker.group};
  return others;
}

// Whether they may write what has those rights, behind the `directories`. Whoever was given that right by name may be in any
// group that the way demands. One who has it as anybody has must show that group.
bool grants(const Rights& rights, const Maker& maker, std::span<const int> directories) {
  if (maker.user == rights.uid) return true;
  const AccessList granted = by_id(rights);
  const Who as = entry_for(maker, granted);
  const auto lets_in = [&](int directory) {
    const AccessList list = by_id(rights_of(directory));
    const Who own = entry_for(maker, list);
    return std::ranges::any_of(list, [&](const auto& entry) {
      const bool may_apply = as != others && own.first != ACL_USER && entry.first.first == ACL_GROUP;
      return entry.second != 0 && (entry.first == own || may_apply);
    });
  };
  return (granted.at(as) & ACL_WRITE) != 0 && std::ranges::all_of(directories, lets_in);
}

// What decides who may change a database: its file's rights, and its folder's unless only owners may replace files there.
std::vector<Rights> rights_to_change(std::optional<int> main, int folder, Whose whose) {
  std::vector<Rights> all{rights_of(folder, ACL_WRITE | ACL_EXECUTE)};
  AccessList& list = all[0].list;
  // In /tmp, the group's right is only everyone's.
  if ((all[0].mode & S_ISVTX) != 0 && (whose == Whose::writers || list.at(others) != 0))
    list = {{the_owner, read_write}, {the_group, 0}, {others, 0}};
  if (main) all.push_back(rights_of(*main));
  return all;
}

}  // namespace

bool could_change(const Maker& maker, std::optional<int> main, int folder, std::span<const int> directories,
                  Whose whose) {
  const auto is_granted = [&](const Rights& rights) { return grants(rights, maker, directories); };
  if (std::ranges::any_of(rights_to_change(main, folder, whose), is_granted)) return true;
  // They could put another folder in its place.
  return directories.size() > 1 && could_change(maker, std::nullopt, directories[1], directories.subspan(1));
}

void copy_rights_with_proof(int main, int folder, std::span<const int> directories, int file,
                            Access for_others) {
  Rights wanted = certain_rights_of(main);
  for (const int directory : directories) narrow(wanted, certain_rights_of(directory));
  const auto find_proof = [&] {
    std::vector<Rights> grounds = rights_to_change(main, folder, Whose::writers);
    grounds.push_back(rights_to_change(main, folder, Whose::neighbours).front());
    for (const Rights& rights : grounds) {
      for (const auto& [who, allowed] : by_id(rights)) {
        if (who.first == ACL_GROUP && (allowed & ACL_WRITE) != 0 && !may_be_unmapped_group(who.second) &&
            (geteuid() == 0 || is_our_group(who.second)))
          return who.second;
      }
    }
    return wanted.gid;
  };
  Rights regrouped = wanted;
  regrouped.gid = find_proof();
  if (regrouped.gid != wanted.gid) regrouped.list = list_for(wanted, regrouped);
  take_rights(regrouped, file, for_others == Access::read ? S_IWGRP | S_IWOTH : 0, Chown::if_permitted);
}

void copy_rights_to_socket(int model, int node) {
  const Rights own = rights_of(node);
  if (!S_ISSOCK(own.mode)) return;
  Rights wanted = certain_rights_of(model);
  for (auto& [who, rights] : wanted.list)
    rights = (rights & ACL_READ) != 0 || who == the_owner ? read_write : 0;
  take_rights(wanted, node, 0, Chown::if_root_must);
}

void take_mode(int file, uint32_t mode, uint32_t group) {
  Rights wanted = rights_of(file);
  wanted.gid = group;
  wanted.list = {{the_owner, read_write}, {the_group, mode >> 3 & read_write}, {others, mode & read_write}};
  take_rights(wanted, file, current_umask(), Chown::if_root_must);
}

void copy_rights(int model, int file) {
  if (!seems_to_have_rights_of(model, file))
    take_rights(certain_rights_of(model), file, 0, Chown::if_root_must);
}

void copy_rights_to_successor(int model, int file) {
  take_rights(certain_rights_of(model), file, 0, Chown::if_permitted);
}

void copy_rights_to_output(std::span<const int> sources, std::span<const int> directories, int file,
                           std::optional<int> replaced, GivenTo owner) {
  Rights wanted = certain_rights_of(sources.back());
  for (const int source : sources.first(sources.size() - 1)) {
    const Rights limit = certain_rights_of(source);
    if (limit.uid != wanted.uid) owner = GivenTo::caller;
    narrow(wanted, limit);
  }
  for (const int directory : directories) narrow(wanted, certain_rights_of(directory));
  if (replaced) narrow(wanted, certain_rights_of(*replaced));
  if (owner == GivenTo::caller) wanted.uid = rights_of(file).uid;
  take_rights(wanted, file, current_umask(), geteuid() == 0 ? Chown::if_permitted : Chown::if_root_must);
}

// A link has no test like owner_is_mapped's, so it goes by the directory.
bool may_be_unmapped(uint32_t owner, int directory) {
  if (owner != overflow_id || owner == geteuid() || maps_every_id("/proc/self/uid_map")) return false;
  Description probe;
  return rights_of(directory).uid != overflow_id ||
         !probe.open([&] { return openat(directory, ".", O_RDONLY | O_NOATIME | O_CLOEXEC); });
}

void File::copy_certain_rights(const File& model) const {
  take_rights(certain_rights_of(model.checked_descriptor()), checked_descriptor(), 0, Chown::if_root_must);
}

bool File::has_other_readers_than(const File& model) const {
  return (rights_beyond(least_rights_of(model.checked_descriptor()), rights_of(checked_descriptor())) &
          ACL_READ) != 0;
}

uint64_t File::hidden_rights_digest(const FileStatus& status) const {
  if (status.is_owners_alone) return 0;
  const std::optional<std::vector<char>> bytes = list_bytes_of(descriptor_);
  if (!bytes) return 1;
  const uint64_t of_group = status.group == overflow_id && may_write(descriptor_) ? 2 : 0;
  return bytes->empty() ? of_group : checksum(*bytes, of_group);
}

bool File::is_private_like(const File& model) const {
  const Rights wanted = least_rights_of(model.checked_descriptor()), own = rights_of(checked_descriptor());
  return rights_beyond(wanted, own) == 0 && !shuts_out(wanted, own.uid);
}

bool File::is_own_users() const {
  const uint32_t owner = status().owner;
  return owner == geteuid() && owner_is_mapped(checked_descriptor(), owner);
}

// An unmapped id may be anyone's. A server goes by rules of its own, so there the right to write shows no group. But if it lets
// us write what only the owner may, it takes us for the owner, whatever id it shows.
bool File::may_be_open_to_unmapped(const File& model) const {
  const int file = checked_descriptor();
  const Rights wanted = least_rights_of(model.checked_descriptor()), own = rights_of(file);
  const bool knows_owner = owner_is_mapped(file, own.uid);
  if (knows_owner && own.uid == geteuid()) return false;
  const auto has_server = [&] { return file_system() == FileSystemKind::network; };
  const auto knows_group = [&] {
    if (!may_be_unmapped_group(own.gid)) return true;
    if (has_server()) return false;
    return group_is_mapped(file, own) ||
           (wanted.gid == overflow_id && has_one_overflow_group() && is_in_group_of(file, own) &&
            is_in_group_of(model.descriptor_, wanted));
  };
  const auto passes_for_owner = [&] {
    return (own.mode & (S_IWGRP | S_IWOTH)) == 0 && has_server() && (may_write(file) || errno == ENOENT);
  };
  const uint16_t granted = names_unmapped(own.list) ? read_write : knows_group() ? 0 : own.list.at(the_group);
  return (granted & ~least_rights_of_unnamed(wanted.list)) != 0 ||
         (!knows_owner && shuts_out(wanted, no_id) && !passes_for_owner());
}

// If the model is this user's own, the kernel has answered already, by opening the file.
bool File::is_open_to_users_of(const File& model, Access access) const {
  const Rights theirs = rights_of(model.checked_descriptor()), own = rights_of(checked_descriptor());
  uint16_t lacking = rights_beyond(own, theirs);
  if (theirs.uid != 0 && theirs.uid != geteuid()) lacking |= ~assured(by_id(own), {}, {ACL_USER, theirs.uid});
  return (lacking & (access == Access::read ? ACL_READ : read_write)) == 0;
}

}  // namespace wharf::platform
