#include "platform/path.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <span>

#include "base/checksum.h"
#include "base/scope_exit.h"
#include "platform/linux/at.h"
#include "platform/linux/directory_key.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

namespace fs = std::filesystem;

constexpr int links_max = 40;

bool is_in_proc(const Description& directory) {
  struct statfs status {};
  return fstatfs(directory.descriptor(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

// Nullopt unless `name` is a symbolic link. Its maker may change the name at any moment, so its text and its
// owner come from one descriptor. The rules are those of nosymfollow and of fs.protected_symlinks.
std::optional<std::string> read_link(const Description& directory, const char* name,
                                     const std::string& path) {
  Description link;
  if (!link.open([&] { return openat(directory.descriptor(), name, O_PATH | O_NOFOLLOW | O_CLOEXEC); })) {
    if (errno == ENOENT) return std::nullopt;
    fail_with(errno, path, "resolve");
  }
  struct statx own {
  }, around{};
  struct statfs mount {};
  if (statx(link.descriptor(), "", AT_EMPTY_PATH, STATX_TYPE | STATX_UID, &own) != 0)
    fail_with(errno, path, "resolve");
  if (!S_ISLNK(own.stx_mode)) return std::nullopt;
  std::string target(PATH_MAX, 0);
  const ssize_t size = readlinkat(link.descriptor(), "", target.data(), target.size());
  if (size < 0 || fstatfs(directory.descriptor(), &mount) != 0 ||
      statx(directory.descriptor(), "", AT_EMPTY_PATH, STATX_MODE | STATX_UID, &around) != 0)
    fail_with(errno, path, "resolve");
  constexpr uint32_t no_links_followed = 0x2000, open_to_all = S_ISVTX | S_IWOTH;
  if ((mount.f_flags & no_links_followed) != 0) fail_with(ELOOP, path, "resolve");
  if ((around.stx_mode & open_to_all) == open_to_all && own.stx_uid != geteuid() &&
      own.stx_uid != around.stx_uid) {
    fail(Errc::io, path, "is another user's symbolic link in a directory that anyone may write, and was not ",
         "followed; give the path that it leads to");
  }
  return target.substr(0, size);
}

// Without links and dots, if that still leads to the same directory.
fs::path plainest_text(const fs::path& text, const Description& directory) {
  std::error_code error;
  const fs::path plain = fs::canonical(text.parent_path(), error);
  const bool same =
      status_of(AT_FDCWD, plain.c_str()).value_or(FileStatus{}).identity == directory.identity();
  return !error && same ? plain / text.filename() : text;
}

// So that a process has few descriptors for many databases. The mount counts too, since it may be read-only, and `fresh` is
// not shared if the kernel does not name that.
std::shared_ptr<Description> share_directory(const std::shared_ptr<Description>& fresh,
                                             Description::InChild in_child) {
  static char kind;
  struct statx status {};
  if (statx(fresh->descriptor(), "", AT_EMPTY_PATH, STATX_MNT_ID, &status) != 0 ||
      (status.stx_mask & STATX_MNT_ID) == 0)
    return fresh;
  const DirectoryKey own = DirectoryKey::of(fresh->descriptor());
  if (!own.is_certain()) return fresh;
  const std::array<uint64_t, 2> way{status.stx_mnt_id, static_cast<uint64_t>(in_child)};
  const std::pair key(&kind, checksum(bytes_of(way), fresh->identity().digest()));
  auto found = std::static_pointer_cast<Description>(process_object(key, nullptr));
  if (found && !found->is_lost() && DirectoryKey::of(found->descriptor()) == own) return found;
  process_object(key, fresh);
  return fresh;
}

}  // namespace

// The kernel finds each directory. Only a link in the last place is followed here, since the side files
// belong beside its target. The links in /proc are not what their text says, so that text must lead to the
// same file.
Path resolve_path(const Path& path) {
  if (path.hidden_) return path;
  if (path.text_.find('\0') != std::string::npos) {
    fail(Errc::invalid_argument, path.text_.c_str(),
         "the path goes on with a zero byte, which no file name can hold");
  }
  std::error_code error;
  fs::path text = fs::absolute(path.text_, error), rest = path.text_;
  if (error) fail_with(error.value(), path, "resolve");
  Path found;
  if (path.directory_ && !path.directory_->is_lost()) found = path, rest = path.name();
  std::optional<FileStatus> meant;
  for (int links = 0;; ++links) {
    const int from = found.directory_ ? found.directory_->descriptor() : AT_FDCWD;
    if (!rest.has_filename()) rest /= ".", text /= ".";
    const fs::path name = rest.filename(), parent = rest.replace_filename(".");
    const auto directory = std::make_shared<Description>();
    if (!directory->open([&] { return openat(from, parent.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC); })) {
      if (errno != ENOENT) fail_with(errno, path, "resolve");
      found = text.native();
      break;
    }
    text = plainest_text(text, *directory);
    found.text_ = text;
    found.directory_ = share_directory(directory, Description::InChild::closed);
    const std::optional<std::string> target = read_link(*directory, name.c_str(), text);
    if (!target) break;
    const std::optional<FileStatus> followed =
        status_of(directory->descriptor(), name.c_str(), Links::follow);
    if (!followed && errno != ENOENT) fail_with(errno, path, "resolve");  // the kernel would not follow it
    if (links == links_max) fail_with(ELOOP, path, "resolve");
    if (!meant && is_in_proc(*directory)) meant = followed;
    rest = *target;
    text = text.parent_path() / rest;
  }
  const At at = At::unchecked(found);
  if (meant && meant->identity != status_of(at.directory, at.name).value_or(FileStatus{}).identity) {
    fail(Errc::invalid_argument, path, "leads to a file that has no name here; give a path through its ",
         "directory, such as /proc/PID/root/PATH");
  }
  return found;
}

Path keep_across_forks(const Path& path) {
  const At at(path);
  Path kept = path;
  kept.directory_ = std::make_shared<Description>(Description::InChild::open);
  if (!kept.directory_->open([&] { return fcntl(at.directory, F_DUPFD_CLOEXEC, 0); }))
    fail_with(errno, path, "hold its directory");
  kept.directory_ = share_directory(kept.directory_, Description::InChild::open);
  return kept;
}

Path sibling_path(const Path& path, const std::string& suffix) {
  const std::string_view name = path.name();
  if (name.size() + suffix.size() <= NAME_MAX) return path + suffix;
  return path.with_name(concat(name.substr(0, NAME_MAX / 2), "-", checksum(name), suffix));
}

std::optional<uint64_t> size_of(const Path& path) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  return status && status->regular ? std::optional(status->size) : std::nullopt;
}

std::optional<uint32_t> owner_at(const Path& path) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  return status ? std::optional(status->owner) : std::nullopt;
}

bool may_be_a_strangers(const Path& path) {
  const At at(path);
  struct statx around {};
  if (statx(at.directory, at.parent().c_str(), 0, STATX_MODE, &around) != 0)
    fail_with(errno, path, "inspect its directory");
  return (around.stx_mode & S_ISVTX) != 0 &&
         status_of(at.directory, at.name).value_or(FileStatus{}).owner != geteuid();
}

std::vector<Path> neighbours_of(const Path& path) {
  const At at(path);
  const Uncancellable uncancellable;
  dirent** entries = nullptr;
  const int count = scandirat(at.directory, at.parent().c_str(), &entries, nullptr, nullptr);
  if (count < 0) fail_with(errno, path, "list its directory");
  const ScopeExit release([&]() noexcept {
    std::for_each_n(entries, count, std::free);
    std::free(entries);
  });
  std::vector<Path> paths;
  for (const dirent* entry : std::span(entries, count)) paths.push_back(path.with_name(entry->d_name));
  return paths;
}

void rename_file(const Path& from, const Path& to) {
  const At source(from), target(to);
  if (renameat(source.directory, source.name, target.directory, target.name) != 0)
    fail_with(errno, from, concat("rename it to ", to.name()).c_str());
}

bool remove_if_permitted(const Path& path) {
  if (At::is_hidden(path)) return false;
  const At at(path);
  if (unlinkat(at.directory, at.name, 0) == 0 || errno == ENOENT) return true;
  if (errno == EACCES || errno == EPERM || errno == EROFS) return false;
  fail_with(errno, path, "remove it");
}

}  // namespace wharf::platform
