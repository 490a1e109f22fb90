#include "ops/backup/backup_target.h"

#include <algorithm>

#include "attach/membership.h"
#include "base/fail.h"
#include "files/pending_file.h"
#include "platform/peek.h"

namespace wharf::ops {
namespace {

using platform::Access;
using platform::File;
using platform::Path;

struct Neighbour {
  Path path;
  BackupHeader header;
};

// The other backups of that database in the directory. Any file there may be the program's.
std::vector<Neighbour> backups_beside(const Path& path, uint64_t database_id) {
  std::vector<Neighbour> others;
  for (const Path& other : platform::neighbours_of(path)) {
    if (other == path || PendingFile::is_temporary(other)) continue;
    BackupHeader header{};
    if (platform::peek(other, mutable_bytes_of(header).first(old_backup_header_bytes)) &&
        header.magic == backup_magic && header.database_id == database_id)
      others.push_back({other, header});
  }
  return others;
}

bool is_intact_backup(const Path& path, Meter& meter) {
  const auto read = [&] {
    BackupReader reader = read_backup(path, path);
    reader.next_backup();
    meter.begin("verifying", 0);
    while (reader.next_frame()) meter.add(reader.pages().size());
  };
  return !caught(read, Errc::corrupt, Errc::incompatible, Errc::not_found, Errc::io);
}

// Whether backups that are sound lead from a full one to one that gave out `since`. A token names its history, so backups
// that it links fit each other. Each is tried once.
bool has_chain_to(uint64_t since, std::vector<Neighbour> others,
                  const std::function<bool(const Path&)>& is_sound) {
  for (std::vector<uint64_t> wanted{since}; !wanted.empty();) {
    const auto link = std::ranges::find(others, wanted.back(),
                                        [](const Neighbour& other) { return other.header.next_since; });
    if (link == others.end()) {
      wanted.pop_back();
      continue;
    }
    if (is_sound(link->path)) wanted.push_back(link->header.since);
    if (wanted.back() == 0) return true;
    others.erase(link);
  }
  return false;
}

}  // namespace

// An increment knows only its base, and not which backups lead there. So any that may start earlier is taken for one of them.
bool BackupTarget::may_build_on(const File& file) const {
  if (file.status().size == 0 && !file.locked_by_another(0, INT64_MAX)) return false;
  BackupHeader old{};
  file.read(0, mutable_bytes_of(old));
  if (old.magic != backup_magic) {
    fail(Errc::invalid_argument, path_,
         "exists and is not a backup, so it was left untouched; back up to another name");
  }
  return since_ != 0 && old.database_id == database_id_ && old.since != since_ &&
         (old.since == 0 || old.next_since == since_ || !is_after_base_(old.since));
}

void BackupTarget::fail_builds_on() const {
  fail(Errc::invalid_argument, path_,
       "is a backup that this increment builds on, for all that its directory ",
       "shows, so it was left untouched; back up to another name, or take a full backup");
}

void BackupTarget::check_early() const {
  const std::optional<File> file = File::open(path_, Access::read);
  const auto unread = [](const Path& /*backup*/) { return true; };
  if (file && may_build_on(*file) && !has_chain_to(since_, backups_beside(path_, database_id_), unread))
    fail_builds_on();
}

std::optional<File> BackupTarget::claim(Meter& meter) const {
  std::optional<File> file = File::open(path_, Access::read);
  // An empty file may become a database at any moment.
  if (file && file->status().size == 0 && !Membership(*file).try_freeze())
    fail(Errc::invalid_argument, path_, "is in use, so it was left untouched; back up to another name");
  const auto is_sound = [&](const Path& backup) { return is_intact_backup(backup, meter); };
  if (file && may_build_on(*file) && !has_chain_to(since_, backups_beside(path_, database_id_), is_sound))
    fail_builds_on();
  return file;
}

}  // namespace wharf::ops
