#include "platform/trust.h"

#include <sys/stat.h>
#include <unistd.h>

#include "platform/linux/ancestors.h"
#include "platform/linux/at.h"
#include "platform/linux/rights.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// The database's folder, and the way to it from the directory of another file.
struct Way {
  Way(const Path& main, const Path& from) {
    Description start;
    if (!open_parent(start, At(from), O_PATH)) fail_with(errno, from, "inspect its directory");
    if (!open_parent(folder, At(main), O_PATH)) {
      if (errno == ENOENT || errno == ENOTDIR || errno == EACCES) return;
      fail_with(errno, main, "inspect its directory");
    }
    held = directories_only_around(folder.descriptor(), start.descriptor());
    for (const auto& directory : held) directories.push_back(directory->descriptor());
  }

  Description folder;
  std::vector<std::unique_ptr<Description>> held;
  std::vector<int> directories;
};

}  // namespace

bool is_in_sticky_directory(const Path& path) {
  const At at(path);
  struct statx around {};
  if (statx(at.directory, at.parent().c_str(), 0, STATX_MODE, &around) == 0)
    return (around.stx_mode & S_ISVTX) != 0;
  if (errno != ENOENT && errno != ENOTDIR && errno != EACCES) fail_with(errno, path, "inspect its directory");
  return false;
}

Trust trust_in(const Path& found, const Path& main, Whose whose) {
  const At at(found);
  struct statx made {};
  if (statx(at.directory, at.name, AT_SYMLINK_NOFOLLOW, STATX_MODE | STATX_UID | STATX_GID, &made) != 0)
    return Trust::absent;
  if (!is_in_sticky_directory(found)) return Trust::full;
  const Way way(main, found);
  Description file;
  if (!file.open([&] { return At(main).open(O_PATH | O_NOFOLLOW | O_CLOEXEC); }) && errno != ENOENT &&
      errno != ENOTDIR && errno != EACCES)
    fail_with(errno, main, "inspect it");
  const auto could = [&](const Maker& maker) {
    return way.folder.is_open() &&
           could_change(maker, file.is_open() ? std::optional(file.descriptor()) : std::nullopt,
                        way.folder.descriptor(), way.directories, whose);
  };
  if (made.stx_uid != 0 && made.stx_uid != geteuid() && !could({made.stx_uid, made.stx_gid}))
    return Trust::none;
  const bool is_open_to_strangers = ((made.stx_mode & S_IWOTH) != 0 && !could({})) ||
                                    ((made.stx_mode & S_IWGRP) != 0 && !could({.group = made.stx_gid}));
  return is_open_to_strangers ? Trust::doubtful : Trust::full;
}

void give_trusted_rights(const File& file, const File& main, Access for_others) {
  const Way way(main.path(), file.path());
  if (!way.folder.is_open()) fail_with(ENOENT, main.path(), "inspect its directory");
  copy_rights_with_proof(main.checked_descriptor(), way.folder.descriptor(), way.directories,
                         file.checked_descriptor(), for_others);
}

void open_socket_to_readers(const Path& socket, const File& main) {
  Description node;
  if (!node.open([&] { return At(socket).open(O_PATH | O_NOFOLLOW | O_CLOEXEC); }))
    fail_with(errno, socket, "set its rights");
  copy_rights_to_socket(main.checked_descriptor(), node.descriptor());
}

void give_mode(const File& file, uint32_t mode, uint32_t group) {
  take_mode(file.checked_descriptor(), mode, group);
}

}  // namespace wharf::platform
