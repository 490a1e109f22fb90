#include "platform/output.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdio>

#include "platform/linux/ancestors.h"
#include "platform/linux/at.h"
#include "platform/linux/proc.h"
#include "platform/linux/rights.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

namespace fs = std::filesystem;

constexpr size_t judged_links_max = 40;

struct statx owner_and_mode(int directory, const char* name, const std::string& path) {
  struct statx status {};
  if (statx(directory, name, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, STATX_TYPE | STATX_MODE | STATX_UID,
            &status) != 0)
    fail_with(errno, path, "inspect");
  return status;
}

struct statx directory_of(const File& file) {
  const At at(file.path());
  return owner_and_mode(at.directory, at.parent().c_str(), file.path());
}

bool is_shared(const struct statx& directory) {
  return (directory.stx_mode & (S_IWGRP | S_IWOTH)) != 0;
}

bool is_trusted(uint32_t user) {
  return user == 0 || user == geteuid();
}

// Root does, unless its user namespace has no other user.
bool acts_for_others() {
  if (geteuid() != 0) return false;
  const std::string map = start_of_proc_file("/proc/self/uid_map");
  return !map.ends_with(" 1\n") || std::ranges::count(map, '\n') != 1;
}

bool may_have_planted(uint32_t user, const struct statx& directory) {
  return is_shared(directory) && !is_trusted(user) && user != directory.stx_uid;
}

// In a user namespace root's links, such as /home or /dev/fd, may have the owner that stands for all who are not mapped.
bool is_the_systems(const Description& directory, const struct statx& status, uint32_t links_owner) {
  return !is_shared(status) && status.stx_uid == links_owner &&
         std::ranges::any_of(std::array{"/", "/dev"}, [&](const char* name) {
           return status_of(AT_FDCWD, name).value_or(FileStatus{}).identity == directory.identity();
         });
}

// Follows a path as the kernel does, but a name at a time, and so sees who owns each link.
class Walk {
 public:
  // Whether it follows a last link in /proc by its text, or stops there.
  enum class To { name, descriptor };

  Walk(const std::string& path, To to) : path_(path), to_(to) {
    open(AT_FDCWD, fs::path(path).is_absolute() ? "/" : ".", 0).swap(directory_);
    name_ = follow(path_, true);
  }
  // The links may change at any moment, so the walk that judges them must end where the path was resolved to.
  Walk(const std::string& path, const Path& found) : Walk(path, To::name) {
    if (status_of(At(found).directory).value_or(FileStatus{}).identity != directory_->identity() ||
        name_ != found.name())
      fail(Errc::busy, path, "a symbolic link on the way to it was changed meanwhile; try again");
  }

  bool has_planted_link() const { return std::ranges::any_of(links_, &Link::may_be_planted); }
  bool ends_at_descriptor() const { return is_in_proc(); }
  struct statx end() const {
    return owner_and_mode(directory_->descriptor(), name_.c_str(), path_);
  }

  // Those of `harmless` may lead anywhere. A user's directory in /proc holds other users' files.
  void refuse_strangers_links(uint32_t harmless = 0) const {
    const struct statx host = here();
    for (const Link& link : links_) {
      if (is_trusted(link.owner) || (!ends_at_descriptor() && (link.owner == host.stx_uid ||
                                                               link.owner == harmless || !may_mislead(link))))
        continue;
      fail(Errc::invalid_argument, path_, "goes through a symbolic link of user ", link.owner,
           " to a directory that is not that user's, and was left untouched; give the path that it leads to");
    }
  }

  void refuse_links_to_closed_places(Access access) const {
    for (const Link& link : links_) {
      if (is_trusted(link.owner) || (!link.may_be_planted && !acts_for_others())) continue;
      if (!passes_barrier(link, *directory_) && !leads_to_closed_file(link, access)) continue;
      fail(Errc::invalid_argument, path_, "goes through a symbolic link of user ", link.owner,
           " to a place that may be closed to that user, and was left untouched; give the path that it leads "
           "to");
    }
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
    bool is_last;
    bool may_be_planted;
    std::shared_ptr<Description> entry, directory;
    std::shared_ptr<Description> end{};  // where it leads, unless it is the last
  };

  struct statx here() const {
    return owner_and_mode(directory_->descriptor(), "", path_);
  }

  static bool has_right(const Link& link, Right right, const Description& place) {
    return owner_has(right, place.descriptor(), link.entry->descriptor(), link.directory->descriptor());
  }

  // Whether `place` is behind a directory that may be closed to the link's owner. One that the link lies behind too does
  // not count, as around a container's volume.
  static bool passes_barrier(const Link& link, const Description& place) {
    return std::ranges::any_of(directories_only_around(place.descriptor(), link.directory->descriptor()),
                               [&](const auto& above) { return !has_right(link, Right::enter, *above); });
  }

  bool is_ours_alone(const Link& link, const Description& place) const {
    return place.status(path_).owner == geteuid() && !has_right(link, Right::write, place);
  }

  // Only root gives files away. Others may take a teammate's link to a directory that they share.
  bool may_mislead(const Link& link) const {
    return link.is_last || acts_for_others() ||
           passes_barrier(link, link.may_be_planted ? *directory_ : *link.end) ||
           (is_ours_alone(link, *link.end) && is_ours_alone(link, *directory_));
  }

  // One who may rename the file needs no link to it.
  bool leads_to_closed_file(const Link& link, Access access) const {
    const bool writes = access != Access::read;
    if (!link.may_be_planted && !(writes && link.is_last)) return false;
    const struct statx host = here();
    if (host.stx_uid == link.owner ||
        ((host.stx_mode & S_ISVTX) == 0 && has_right(link, Right::write, *directory_)))
      return false;
    const std::shared_ptr<Description> file = open(directory_->descriptor(), name_.c_str(), O_NOFOLLOW);
    return file ? !has_right(link, writes ? Right::write : Right::read, *file) : writes;
  }

  std::shared_ptr<Description> open(int from, const char* name, int flags) const {
    auto opened = std::make_shared<Description>();
    if (opened->open([&] { return openat(from, name, O_PATH | O_CLOEXEC | flags); })) return opened;
    if (errno != ENOENT || flags != O_NOFOLLOW) fail_with(errno, path_, "resolve");
    return nullptr;
  }

  // Nullopt unless `entry` is a link.
  std::optional<fs::path> text_of_link(const std::shared_ptr<Description>& entry, bool is_last) {
    const struct statx status = owner_and_mode(entry->descriptor(), "", path_);
    if (!S_ISLNK(status.stx_mode)) return std::nullopt;
    const struct statx around = here();
    const uint32_t owner = is_the_systems(*directory_, around, status.stx_uid) ? 0 : status.stx_uid;
    const bool may_be_planted =
        may_have_planted(owner, around) || (owner == overflow_id && is_shared(around));
    links_.push_back({owner, is_last, may_be_planted, entry, directory_});
    std::string text(PATH_MAX, 0);
    const ssize_t size = readlinkat(entry->descriptor(), "", text.data(), text.size());
    if (size < 0 || links_.size() > judged_links_max) fail_with(size < 0 ? errno : ELOOP, path_, "resolve");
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
      if (is_last && to_ == To::descriptor && is_in_proc()) return *name;
      if (!is_last && is_in_proc()) {  // whose links are the kernel's, and are not what their text says
        directory_ = open(from, name->c_str(), 0);
        continue;
      }
      std::shared_ptr<Description> entry = open(from, name->c_str(), O_NOFOLLOW);
      const std::optional<fs::path> link = entry ? text_of_link(entry, is_last) : std::nullopt;
      if (is_last) return link ? follow(*link, true) : *name;
      if (!entry) fail_with(ENOENT, path_, "resolve");
      if (link) {
        const size_t index = links_.size() - 1;
        follow(*link, false);
        links_[index].end = directory_;
      } else {
        directory_ = std::move(entry);
      }
    }
    return ".";
  }

  const std::string& path_;
  To to_;
  std::shared_ptr<Description> directory_;
  fs::path name_;
  std::vector<Link> links_;
};

}  // namespace

Path resolve_output(const std::string& path) {
  Path found = resolve_path(path);
  if (At(found).directory == AT_FDCWD)
    fail(Errc::not_found, found, "its directory does not exist; create it, or check the path");
  Walk(path, found).refuse_strangers_links();
  return found;
}

Path resolve_input(const std::string& path) {
  Path found = resolve_path(path);
  const At at(found);
  if (at.directory == AT_FDCWD || !status_of(at.directory, at.name))
    fail(Errc::not_found, path, "there is no such backup; check the path");
  const Walk walk(path, found);
  walk.refuse_strangers_links(walk.end().stx_uid);
  return found;
}

Path resolve_source(const std::string& path, Access access) {
  Path found = resolve_path(path);
  if (At(found).directory != AT_FDCWD) check_way_to_source(path, found, access);
  return found;
}

void check_way_to_source(const std::string& path, const Path& found, Access access) {
  Walk(path, found).refuse_links_to_closed_places(access);
}

bool follows_planted_link(const std::string& path, const Path& found) {
  return Walk(path, found).has_planted_link();
}

int open_input_stream(const std::string& path) {
  const Walk walk(path, Walk::To::descriptor);
  walk.refuse_strangers_links(walk.end().stx_uid);
  return walk.open_end(O_RDONLY);
}

// It is judged before the open, which waits for a pipe's reader, and again after, since the name may change hands.
int open_output_stream(const std::string& path, const File& database) {
  const Walk walk(path, Walk::To::descriptor);
  walk.refuse_strangers_links();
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

std::optional<Path> sibling_for_this_user(const Path& path, const std::string& suffix) {
  if (acts_for_others()) return std::nullopt;
  return sibling_path(path, concat(".user-", geteuid(), suffix));
}

bool is_anothers_and_closed(const Path& path) {
  const At at(path);
  const std::optional<FileStatus> status = status_of(at.directory, at.name);
  if (!status || !status->regular || status->owner == geteuid()) return false;
  Description file;
  return !file.open([&] { return at.open(O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK); }) &&
         errno == EACCES;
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

bool may_be_planted(const File& file) {
  return may_have_planted(file.status().owner, directory_of(file));
}

}  // namespace wharf::platform
