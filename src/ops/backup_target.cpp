#include "ops/backup_target.h"

#include <algorithm>

#include "attach/membership.h"
#include "base/fail.h"
#include "files/pending_file.h"
#include "ops/backup_chain.h"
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

// The other backups of that database in the directory, newest first. Any file there may be the program's.
std::vector<Neighbour> backups_beside(const Path& path, uint64_t database_id) {
  std::vector<Neighbour> others;
  for (const Path& other : platform::neighbours_of(path)) {
    if (other == path || PendingFile::is_temporary(other)) continue;
    BackupHeader header{};
    if (platform::peek(other, mutable_bytes_of(header)) && header.magic == backup_magic &&
        header.database_id == database_id)
      others.push_back({other, header});
  }
  std::ranges::sort(others, std::greater(), [](const Neighbour& other) { return other.header.position; });
  return others;
}

// The directory may be closed to reading.
std::vector<Neighbour> visible_backups_beside(const Path& path, uint64_t database_id) {
  std::vector<Neighbour> others;
  caught([&] { others = backups_beside(path, database_id); }, Errc::io);
  return others;
}

// Whether their headers say that they lead from a full backup up to `since`. No chain goes back in time.
bool seem_to_reach(std::vector<Neighbour> others, Position since) {
  std::ranges::sort(others, {}, [](const Neighbour& other) {
    return std::pair(other.header.position, other.header.since);
  });
  Position reach = 0;
  for (const Neighbour& other : others) {
    if (other.header.since <= reach) reach = std::max(reach, other.header.next_since);
  }
  return reach >= since;
}

// False if the backup is damaged, unreadable, or does not fit the chain.
bool try_append(BackupChain& chain, const Path& path, Meter& meter) {
  const auto append = [&] {
    BackupReader reader = read_backup(path, path);
    reader.next_backup();
    chain.check_next(reader);
    meter.begin("verifying", reader.header().pages_in_use * reader.header().page_bytes);
    chain.append(reader, meter, [](ByteSpan /*page*/) {});
  };
  return !caught(append, Errc::corrupt, Errc::invalid_argument, Errc::incompatible, Errc::not_found,
                 Errc::io);
}

// Whether `made` restores on top of `chain` and some of `others`. One that has fitted a chain loses its path, since
// it gives the same pages on any other. A chain is large, so a copy is kept only where there is a choice.
bool restores_on(BackupChain chain, std::vector<Neighbour>& others, const Path& made, Position since,
                 Meter& meter) {
  const Position reach = chain.last() ? chain.last()->next_since : 0;
  if (reach >= since) {
    BackupChain whole = chain;
    if (try_append(whole, made, meter)) return true;
  }
  const Position position = chain.last() ? chain.last()->position : 0;
  const auto leads_on = [&](const Neighbour& other) {
    return other.path != Path() && other.header.since <= reach && (reach == 0 || other.header.since != 0) &&
           other.header.next_since > reach && other.header.position >= position;
  };
  for (auto other = others.begin(); other != others.end(); ++other) {
    if (!leads_on(*other)) continue;
    const bool is_last = std::none_of(std::next(other), others.end(), leads_on);
    BackupChain longer = is_last ? std::exchange(chain, BackupChain()) : BackupChain(chain);
    if (!try_append(longer, other->path, meter)) continue;
    other->path = {};
    if (restores_on(std::move(longer), others, made, since, meter)) return true;
  }
  return false;
}

}  // namespace

// An increment knows only where it starts, and not which backups lead there. So an earlier backup of the same
// database is taken for one of them, unless others are seen to do without it.
bool BackupTarget::may_build_on(const File& file) const {
  if (file.status().size == 0 && !file.locked_by_another(0, INT64_MAX)) return false;
  BackupHeader old{};
  file.read(0, mutable_bytes_of(old));
  if (old.magic != backup_magic) {
    fail(Errc::invalid_argument, path_,
         "exists and is not a backup, so it was left untouched; back up to another name");
  }
  return old.database_id == database_id_ && old.since < since_;
}

void BackupTarget::fail_builds_on() const {
  fail(Errc::invalid_argument, path_,
       "is a backup that this increment builds on, for all that its directory ",
       "shows, so it was left untouched; back up to another name, or take a full backup");
}

BackupTarget::BackupTarget(Path path, uint64_t database_id, Position since)
    : path_(std::move(path)), database_id_(database_id), since_(since) {
  if (since_ == 0) return;
  for (const Neighbour& other : visible_backups_beside(path_, database_id_))
    earlier_.emplace_back(other.path, other.header.checksum);
}

void BackupTarget::check_early() const {
  const std::optional<File> file = File::open(path_, Access::read);
  if (file && may_build_on(*file) && !seem_to_reach(backups_beside(path_, database_id_), since_))
    fail_builds_on();
}

std::optional<File> BackupTarget::claim(const Path& made, Meter& meter) const {
  std::optional<File> file = File::open(path_, Access::read);
  // An empty file may become a database at any moment.
  if (file && file->status().size == 0 && !Membership(*file).try_freeze())
    fail(Errc::invalid_argument, path_, "is in use, so it was left untouched; back up to another name");
  const bool may_be_needed = file && may_build_on(*file);
  if (since_ == 0) return file;
  // A backup that came meanwhile is not the base, though it may ask for the same changes. One that went is no damage.
  const auto is_new = [&](const Neighbour& other) {
    return std::ranges::count(earlier_, std::pair(other.path, other.header.checksum)) == 0;
  };
  const auto is_base = [&](const Neighbour& other) { return other.header.next_since == since_; };
  for (size_t tried = SIZE_MAX;;) {
    std::vector<Neighbour> others = visible_backups_beside(path_, database_id_), stayed = others;
    std::erase_if(stayed, is_new);
    if (!may_be_needed && !(std::ranges::any_of(stayed, is_base) && seem_to_reach(stayed, since_)))
      return file;
    if (stayed.size() >= tried) break;
    tried = stayed.size();
    if (restores_on(BackupChain(), others, made, since_, meter)) return file;
  }
  if (may_be_needed) fail_builds_on();
  fail(Errc::invalid_argument, path_,
       "would not restore on top of the backups beside it, so it was not made: they ",
       "are damaged, or the database is a copy that went its own way; take a full backup");
}

}  // namespace wharf::ops
