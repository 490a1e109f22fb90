#include "platform/output.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>

#include "platform/linux/ancestors.h"
#include "platform/linux/at.h"
#include "platform/linux/directory_key.h"
#include "platform/linux/rights.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

namespace fs = std::filesystem;

constexpr size_t judged_links_max = 40;

struct statx owner_and_mode(int directory, const char* name, const std::string& path) {
  struct statx status {};
  if (statx(directory, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW,
            STATX_TYPE | STATX_MODE | STATX_UID | STATX_GID, &status) != 0)
    fail_with(errno, path, "inspect");
  return status;
}

bool is_shared(const struct statx& directory) {
  return (directory.stx_mode & (S_IWGRP | S_IWOTH)) != 0;
}

bool is_trusted(uint32_t user) {
  return user == 0 || user == geteuid();
}

bool may_have_planted(uint32_t user, const struct statx& directory) {
  return is_shared(directory) && !is_trusted(user) && user != directory.stx_uid;
}

// Follows a path as the kernel does, but a name at a time, and refuses a link that breaks the rule in output.h.
class Walk {
 public:
  // Whether it follows a last link in /proc by its text, or stops there.
  enum class To { name, descriptor };

  Walk(const std::string& path, To to) : path_(path), to_(to) {
    open(AT_FDCWD, fs::path(path).is_absolute() ? "/" : ".", 0).swap(directory_);
    name_ = follow(path_, true);
    for (const uint32_t user : must_own_end_) {
      // A user's directory in /proc leads to other users' files.
      if (ends_at_descriptor() || user != owner_of_end()) refuse_link_of(user);
    }
  }
  // The links may change at any moment, so the walk that judges them must end where the path was resolved to.
  Walk(const std::string& path, const Path& found) : Walk(path, To::name) {
    if (DirectoryKey::of(At(found).directory) != DirectoryKey::of(directory_->descriptor()) ||
        name_ != found.name())
      fail(Errc::busy, path, "a symbolic link on the way to it was changed meanwhile; try again");
  }

  // Whoever owns a link, others may have given it its name. They must not so choose a file that they could not change themselves.
  void refuse_renamed_links() const {
    for (const auto& [renamer, place] : renamers_) {
      const auto held = directories_only_around(directory_->descriptor(), place->descriptor());
      std::vector<int> way(held.size());
      std::ranges::transform(held, way.begin(), &Description::descriptor);
      const std::shared_ptr<Description> file = open(directory_->descriptor(), name_.c_str(), O_NOFOLLOW);
      if (could_change(renamer, file ? std::optional(file->descriptor()) : std::nullopt,
                       directory_->descriptor(), way))
        continue;
      fail(Errc::invalid_argument, path_,
           "goes through a symbolic link that other users can rename, to something that ",
           "they may not change, and was left untouched; give the path that it leads to");
    }
  }

  bool has_planted_link() const { return has_planted_link_; }
  bool ends_at_descriptor() const { return is_in_proc(); }
  struct statx end() const {
    return owner_and_mode(directory_->descriptor(), name_.c_str(), path_);
  }
  struct statx here() const {
    return owner_and_mode(directory_->descriptor(), "", path_);
  }

  int open_end(int flags) const {
    flags |= O_CLOEXEC | O_NOCTTY | (ends_at_descriptor() ? 0 : O_NOFOLLOW);
    const int descriptor = openat(directory_->descriptor(), name_.c_str(), flags);
    if (descriptor < 0) fail_with(errno, path_, "open");
    return descriptor;
  }

 private:
  struct Link {
    uint32_t owner;
    fs::path text;
  };

  [[noreturn]] void refuse_link_of(uint32_t user) const {
    fail(Errc::invalid_argument, path_, "goes through a symbolic link of user ", user,
         " to something that is not that user's, and was left untouched; give the path that it leads to, or ",
         "have root take the link over with `chown -h`");
  }

  uint32_t owner_of_end() const {
    const std::optional<FileStatus> file = status_of(directory_->descriptor(), name_.c_str());
    return file ? file->owner : here().stx_uid;
  }

  std::shared_ptr<Description> open(int from, const char* name, int flags) const {
    auto opened = std::make_shared<Description>();
    if (opened->open([&] { return openat(from, name, O_PATH | O_CLOEXEC | flags); })) return opened;
    if (errno != ENOENT || flags != O_NOFOLLOW) fail_with(errno, path_, "resolve");
    return nullptr;
  }

  // Nullopt unless `entry` is a link.
  std::optional<Link> as_link(const Description& entry) {
    const struct statx status = owner_and_mode(entry.descriptor(), "", path_);
    if (!S_ISLNK(status.stx_mode)) return std::nullopt;
    const struct statx around = here();
    // A user namespace shows one owner for all whom it does not map, and root's links, such as /dev/fd, are among theirs.
    const bool is_unknown = may_be_unmapped(status.stx_uid, directory_->descriptor());
    if (is_unknown && is_shared(around)) refuse_link_of(status.stx_uid);
    const uint32_t owner = is_unknown ? 0 : status.stx_uid;
    has_planted_link_ |= may_have_planted(owner, around);
    // A group that may write a directory is often one user's own. One that the directory passes on is a team.
    if ((around.stx_mode & (S_ISVTX | S_IWOTH)) == S_IWOTH) renamers_.emplace_back(Maker(), directory_);
    if ((around.stx_mode & (S_ISVTX | S_ISGID | S_IWGRP)) == (S_ISGID | S_IWGRP))
      renamers_.emplace_back(Maker{.group = around.stx_gid}, directory_);
    std::string text(PATH_MAX, 0);
    const ssize_t size = readlinkat(entry.descriptor(), "", text.data(), text.size());
    if (size < 0 || ++links_ > judged_links_max) fail_with(size < 0 ? errno : ELOOP, path_, "resolve");
    return Link{owner, text.substr(0, size)};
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
      if (is_last && to_ == To::descriptor && is_in_proc()) return *name;
      if (!is_last && is_in_proc()) {  // whose links are the kernel's, and are not what their text says
        directory_ = open(from, name->c_str(), 0);
        continue;
      }
      std::shared_ptr<Description> entry = open(from, name->c_str(), O_NOFOLLOW);
      const std::optional<Link> link = entry ? as_link(*entry) : std::nullopt;
      if (!link) {
        if (is_last) return *name;
        if (!entry) fail_with(ENOENT, path_, "resolve");
        directory_ = std::move(entry);
        continue;
      }
      fs::path last = follow(link->text, is_last);
      if (!is_trusted(link->owner) && (is_last || link->owner != here().stx_uid))
        must_own_end_.push_back(link->owner);
      if (is_last) return last;
    }
    return ".";
  }

  const std::string& path_;
  To to_;
  std::shared_ptr<Description> directory_;
  fs::path name_;
  size_t links_ = 0;
  std::vector<uint32_t> must_own_end_;  // the owners of the links that nothing else justifies
  std::vector<std::pair<Maker, std::shared_ptr<Description>>> renamers_;  // of each link, with its directory
  bool has_planted_link_ = false;
};

}  // namespace

Path resolve_to_change(const std::string& path) {
  Path found = resolve_path(path);
  if (At(found).directory == AT_FDCWD) return found;
  const Walk walk(path, found);
  if (geteuid() == 0) walk.refuse_renamed_links();
  return found;
}

Path resolve_output(const std::string& path) {
  Path found = resolve_to_change(path);
  if (At(found).directory == AT_FDCWD)
    fail(Errc::not_found, found, "its directory does not exist; create it, or check the path");
  return found;
}

Path resolve_input(const std::string& path) {
  Path found = resolve_path(path);
  const At at(found);
  if (at.directory == AT_FDCWD || !status_of(at.directory, at.name))
    fail(Errc::not_found, path, "there is no such backup; check the path");
  check_links(path, found);
  return found;
}

Path resolve_source(const std::string& path) {
  Path found = resolve_path(path);
  if (At(found).directory != AT_FDCWD) check_links(path, found);
  return found;
}

void check_links(const std::string& path, const Path& found) {
  const Walk walk(path, found);
}

int open_input_stream(const std::string& path) {
  return Walk(path, Walk::To::descriptor).open_end(O_RDONLY);
}

// It is judged before the open, which waits for a pipe's reader, and again after, since the name may change hands.
int open_output_stream(const std::string& path, const File& database) {
  const Walk walk(path, Walk::To::descriptor);
  if (walk.ends_at_descriptor()) return walk.open_end(O_WRONLY | O_APPEND);
  const struct statx seen = walk.end();
  if (S_ISFIFO(seen.stx_mode) && !is_trusted(seen.stx_uid) && seen.stx_uid != database.status().owner) {
    fail(
        Errc::invalid_argument, path, "belongs to user ", seen.stx_uid,
        ", who would get the rows, and was left untouched; if you mean that, redirect standard output to it");
  }
  const int descriptor = walk.open_end(O_WRONLY | O_APPEND);
  struct stat opened {};
  if (fstat(descriptor, &opened) == 0 && opened.st_uid == seen.stx_uid && opened.st_mode == seen.stx_mode &&
      !S_ISREG(opened.st_mode))
    return descriptor;
  close(descriptor);
  fail(Errc::busy, path, "was replaced meanwhile; try again");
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

bool exchange_names(const Path& one, const Path& other) {
  const At source(one), target(other);
  if (renameat2(source.directory, source.name, target.directory, target.name, RENAME_EXCHANGE) == 0)
    return true;
  if (errno == EINVAL || errno == ENOENT || errno == ENOSYS || errno == EPERM) return false;
  fail_with(errno, one, concat("rename it to ", other.name()).c_str());
}

std::optional<FileIdentity> identity_at(const Path& path) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  return status ? std::optional(status->identity) : std::nullopt;
}

Placed how_placed(const std::string& path, const File& file) {
  const Walk walk(path, file.path());
  const struct statx directory = walk.here();
  const uint32_t owner = file.status().owner;
  const bool is_at_home = owner == directory.stx_uid;
  if (walk.has_planted_link()) return Placed::by_a_stranger;
  if (!is_shared(directory) && (is_at_home || is_trusted(directory.stx_uid))) return Placed::by_its_owner;
  return is_at_home || is_trusted(owner) ? Placed::by_anyone : Placed::by_a_stranger;
}

}  // namespace wharf::platform
