#include "files/log_link.h"

#include "files/file_match.h"
#include "files/log_file.h"
#include "files/side_names.h"
#include "platform/output.h"

namespace wharf {
namespace {

using platform::File;
using platform::Path;

bool is_linked(const platform::FileStatus& log, const Path& main) {
  return platform::identity_at(link_path(main)) == log.identity;
}

}  // namespace

void link_log(const File& log, const Path& main) {
  // A network or FUSE file system may count links wrongly.
  if (is_linked(log.status(), main) || log.file_system() == platform::FileSystemKind::network) return;
  log.errors().attempt("upkeep.files", [&] {
    const std::optional<File> found = File::open_found(link_path(main), platform::Access::read);
    if (found && (kind_of_log(*found, std::nullopt) != LogKind::unmarked || is_spent(*found, std::nullopt)))
      unlink_log(*found, main);
    platform::try_link(log.path(), link_path(main));
  });
}

void unlink_log(const File& log, const Path& main) {
  if (is_linked(log.status(), main)) platform::remove_file(link_path(main));
}

uint32_t own_names_of(const File& log, const Path& main) {
  const platform::FileStatus status = log.status();
  return status.links > 1 && is_linked(status, main) ? 2 : 1;
}

bool is_deleted(const platform::FileStatus& log, const Path& main) {
  return log.links == 0 || (log.links == 1 && is_linked(log, main));
}

Path find_log(const Path& main, uint32_t suffix) {
  Path own = log_path(main, suffix);
  if (platform::identity_at(own)) return own;
  const std::optional<File> link = File::open_found(link_path(main), platform::Access::read);
  return link && link->status().links == 1 ? link->path() : own;
}

bool try_restore_log(const Path& main, uint32_t suffix) {
  const Path found = find_log(main, suffix), own = log_path(main, suffix);
  return found != own && platform::try_link(found, own);
}

}  // namespace wharf
