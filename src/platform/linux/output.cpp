#include "platform/output.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <climits>
#include <cstdio>

#include "platform/linux/at.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

namespace fs = std::filesystem;

constexpr int links_max = 40;

struct statx owner_and_mode(int directory, const char* name, const std::string& path) {
  struct statx status {};
  if (statx(directory, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_MODE | STATX_UID,
            &status) != 0)
    fail_with(errno, path, "inspect");
  return status;
}

bool is_stranger(uint32_t user, const struct statx& directory) {
  return user != 0 && user != geteuid() && user != directory.stx_uid;
}

// Follows a path as the kernel does, but a name at a time, and so sees who owns each link.
class Walk {
 public:
  Walk(const std::string& path, const struct statx& destination) : path_(path), destination_(destination) {
    open(AT_FDCWD, fs::path(path).is_absolute() ? "/" : ".", 0).swap(directory_);
  }

  // Whether it ends at that name, in the directory with that identity.
  bool leads_to(FileIdentity directory, std::string_view name) {
    const fs::path last = follow(path_, true);
    return directory_->identity() == directory && last == name;
  }

 private:
  std::unique_ptr<Description> open(int from, const char* name, int flags) const {
    auto opened = std::make_unique<Description>();
    if (opened->open([&] { return openat(from, name, O_PATH | O_CLOEXEC | flags); })) return opened;
    if (errno != ENOENT || flags != O_NOFOLLOW) fail_with(errno, path_, "resolve");
    return nullptr;
  }

  // Nullopt unless `entry` is a link.
  std::optional<fs::path> text_of_link(const Description& entry, bool is_last) {
    const struct statx status = owner_and_mode(entry.descriptor(), "", path_);
    if (!S_ISLNK(status.stx_mode)) return std::nullopt;
    // Only root gives files away. Others can be harmed only by the choice of the file's own name.
    if ((is_last || geteuid() == 0) && is_stranger(status.stx_uid, destination_)) {
      fail(Errc::invalid_argument, path_, "goes through a symbolic link of user ", status.stx_uid,
           " to a directory that is not that user's, and was left untouched; give the path that it leads to");
    }
    std::string text(PATH_MAX, 0);
    const ssize_t size = readlinkat(entry.descriptor(), "", text.data(), text.size());
    if (size < 0 || ++links_ > links_max) fail_with(size < 0 ? errno : ELOOP, path_, "resolve");
    return text.substr(0, size);
  }

  bool is_in_proc() const {
    struct statfs status {};
    return fstatfs(directory_->descriptor(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
  }

  // Enters each directory. If the text `ends_at_file`, it stops at the last name, and returns that.
  fs::path follow(const fs::path& text, bool ends_at_file) {
    for (auto name = text.begin(); name != text.end(); ++name) {
      const bool is_last = ends_at_file && std::next(name) == text.end();
      const int from = directory_->descriptor();
      if (name->empty()) continue;
      if (!is_last && is_in_proc()) {  // whose links are the kernel's, and are not what their text says
        directory_ = open(from, name->c_str(), 0);
        continue;
      }
      std::unique_ptr<Description> entry = open(from, name->c_str(), O_NOFOLLOW);
      const std::optional<fs::path> link = entry ? text_of_link(*entry, is_last) : std::nullopt;
      if (is_last) return link ? follow(*link, true) : *name;
      if (!entry) fail_with(ENOENT, path_, "resolve");
      if (link) {
        follow(*link, false);
      } else {
        directory_ = std::move(entry);
      }
    }
    return ".";
  }

  const std::string& path_;
  struct statx destination_;
  std::unique_ptr<Description> directory_;
  int links_ = 0;
};

}  // namespace

// The links may change at any moment, so the walk that judges them must end where the path was resolved to.
Path resolve_output(const std::string& path) {
  Path found = resolve_path(path);
  const At at(found);
  if (at.directory == AT_FDCWD)
    fail(Errc::not_found, found, "its directory does not exist; create it, or check the path");
  const FileIdentity directory = status_of(at.directory).value_or(FileStatus{}).identity;
  if (!Walk(path, owner_and_mode(at.directory, "", path)).leads_to(directory, found.name()))
    fail(Errc::busy, path, "a symbolic link on the way to it was changed meanwhile; try again");
  return found;
}

// Some file systems have no flags for a rename, and some no links either.
bool rename_to_free_name(const Path& from, const Path& to) {
  const At source(from), target(to);
  if (renameat2(source.directory, source.name, target.directory, target.name, RENAME_NOREPLACE) == 0)
    return true;
  if (errno == EINVAL && linkat(source.directory, source.name, target.directory, target.name, 0) == 0) {
    remove_file(from);
    return true;
  }
  if (errno == EEXIST || status_of(target.directory, target.name)) return false;
  rename_file(from, to);
  return true;
}

bool may_be_planted(const Path& path) {
  const At at(path);
  const struct statx directory = owner_and_mode(at.directory, at.parent().c_str(), path);
  return (directory.stx_mode & (S_IWGRP | S_IWOTH)) != 0 &&
         is_stranger(owner_and_mode(at.directory, at.name, path).stx_uid, directory);
}

}  // namespace wharf::platform
