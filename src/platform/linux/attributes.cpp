// Extended attributes. Unlike copy_rights, which does what it can for a side file, File::copy_attributes is exact or fails.
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <map>
#include <sstream>

#include "platform/file.h"
#include "platform/linux/rights.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

constexpr size_t attribute_bytes_max = 64 << 10;  // the kernel's limit on a value, and on the list of names
const char* name_of(Label which) {
  return which == Label::origin ? "user.wharf" : "user.wharf.own";
}
// Those of chattr that a file which is open for writing can have, and that its owner chooses.
constexpr int chosen_flags = FS_SECRM_FL | FS_UNRM_FL | FS_COMPR_FL | FS_NOCOMP_FL | FS_SYNC_FL |
                             FS_NODUMP_FL | FS_NOATIME_FL | FS_NOCOW_FL | FS_JOURNAL_DATA_FL;

[[noreturn]] void fail_to_copy(const std::string& path, const std::string& what) {
  const int error = errno;
  if (error == ENOSPC || error == EDQUOT || error == EIO) fail_with(error, path, "copy its attributes");
  fail(Errc::read_only, path, "its ", what,
       " cannot be given to a copy: ", std::generic_category().message(error));
}

// Without those that the kernel works out from the content.
std::map<std::string, std::string> extended_attributes(int file, const std::string& path) {
  std::string buffer(attribute_bytes_max, '\0');
  const ssize_t list_bytes = flistxattr(file, buffer.data(), buffer.size());
  if (list_bytes < 0 && errno != ENOTSUP) fail_to_copy(path, "list of attributes");
  std::istringstream names(buffer.substr(0, std::max<ssize_t>(list_bytes, 0)));
  std::map<std::string, std::string> attributes;
  for (std::string name; std::getline(names, name, '\0');) {
    if (name == "security.ima" || name == "security.evm") continue;
    const ssize_t bytes = fgetxattr(file, name.c_str(), buffer.data(), buffer.size());
    if (bytes < 0) fail_to_copy(path, "attribute " + name);
    attributes[name] = buffer.substr(0, bytes);
  }
  return attributes;
}

void copy_extended_attributes(int model, int file, const std::string& path) {
  const auto wanted = extended_attributes(model, path);
  const auto own = extended_attributes(file, path);
  for (const auto& [name, value] : own) {  // such as an access list from the directory
    if (!wanted.contains(name) && !name.starts_with("security.") && fremovexattr(file, name.c_str()) != 0)
      fail_to_copy(path, "lack of " + name);
  }
  for (const auto& [name, value] : wanted) {
    if (own.contains(name) && own.at(name) == value) continue;
    if (fsetxattr(file, name.c_str(), value.data(), value.size(), 0) != 0)
      fail_to_copy(path, "attribute " + name);
  }
}

void copy_flags(int model, int file, const std::string& path) {
  int wanted = 0, own = 0;
  if (ioctl(model, FS_IOC_GETFLAGS, &wanted) != 0 || ioctl(file, FS_IOC_GETFLAGS, &own) != 0)
    return;  // none here
  int flags = (own & ~chosen_flags) | (wanted & chosen_flags);
  if (flags != own && ioctl(file, FS_IOC_SETFLAGS, &flags) != 0) fail_to_copy(path, "flags (see lsattr)");
}

}  // namespace

uint64_t File::label(Label which) const {
  uint64_t label = 0;
  return fgetxattr(checked_descriptor(), name_of(which), &label, sizeof label) == sizeof label ? label : 0;
}

bool File::can_have_label() const {
  return fgetxattr(checked_descriptor(), name_of(Label::origin), nullptr, 0) >= 0 || errno != ENOTSUP;
}

void File::set_label(uint64_t label, Label which) const {
  fsetxattr(checked_descriptor(), name_of(which), &label, sizeof label, 0);
}

void File::copy_attributes(const File& model) const {
  const int from = model.checked_descriptor();
  const int to = checked_descriptor();
  copy_rights_to_successor(from, to);  // which knows when an owner's number means somebody else
  struct stat wanted {
  }, own{};
  if (fstat(from, &wanted) != 0 || fstat(to, &own) != 0) fail_with(errno, path_, "inspect");
  if (own.st_uid != wanted.st_uid || own.st_gid != wanted.st_gid) {
    fail(Errc::read_only, model.path(), "this user cannot give a copy its owner ", wanted.st_uid,
         " and its group ", wanted.st_gid);
  }
  copy_flags(from, to, model.path());
  copy_extended_attributes(from, to, model.path());
  const mode_t mode = (wanted.st_mode & ACCESSPERMS) | (own.st_mode & S_ISVTX);
  if (fchmod(to, mode) != 0) fail_to_copy(model.path(), "mode");
}

}  // namespace wharf::platform
