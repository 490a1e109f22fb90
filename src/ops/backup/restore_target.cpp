#include "ops/backup/restore_target.h"

#include <algorithm>

#include "attach/membership.h"
#include "base/hooks.h"
#include "checkpoint/headroom.h"
#include "files/file_match.h"
#include "files/log_file.h"
#include "files/quorum_file.h"
#include "files/side_files.h"
#include "files/side_names.h"
#include "history/session_start.h"
#include "legacy/leftovers.h"
#include "shared/deadline.h"
#include "shared/dying.h"

namespace wharf::ops {
namespace {

using platform::Access;
using platform::File;
using platform::Placed;

// A database that is replaced keeps its rights, or its users would be shut out. But where others can rename files, one
// of them may have chosen which file has the name, and so who would read the rows.
void check_rights_may_be_kept(const File& file, Placed placed, std::span<const File* const> backups) {
  const auto is_more_private = [&](const File* backup) { return file.has_other_readers_than(*backup); };
  const bool is_more_open =
      backups.empty() ? !file.status().is_private : std::ranges::any_of(backups, is_more_private);
  if (platform::may_get_rows(placed, is_more_open)) return;
  fail(Errc::invalid_argument, file.path(),
       placed == Placed::by_a_stranger ? concat("belongs to user ", file.status().owner)
                                       : "can be read by users who may be unable to read the backup",
       ", and others could have given it that name, so it was left untouched; if its owner and mode are "
       "right for ",
       "the restored rows, pass --keep-rights (keep_rights in a program), and else restore to another name");
}

// Above every position that the file has given out, or no_position if its header does not say. The header may lag by what
// a session skips. The margin is no wider, since a restored copy gains it with every increment.
LogPosition position_above(const File& file) {
  LogPosition above = no_position;
  const auto take = [&](LogPosition floor, LogPosition log_reached, bool needs_log) {
    const Generation skip = needs_log ? skip_max : skip_after_close_max;
    above = start_of(after_skip(generation_of(std::max(floor, log_reached)), 2 * skip) + 1);
  };
  const auto read = [&] {
    if (old_format_of(file) != 0) {
      const legacy::Header old = legacy::read_header(file);
      take(old.floor, old.log_reached, old.needs_log);
    } else if (const std::optional<FileHeader> header = read_file_header(file)) {
      take(header->floor(), header->log_reached, header->needs_log());
    }
  };
  unrecorded("a file with no sound header names no positions", read, Errc::corrupt, Errc::incompatible,
             Errc::io);
  return above;
}

// Above the backup's position, and if it may still skip, above any that its source is likely to use. And above those of the
// file that is replaced, which watchers may have kept.
LogPosition first_horizon(Position backup, const std::optional<File>& replaced) {
  const Generation skip = restore_skip + platform::random_u64() % restore_skip;
  return std::max(start_of(after_skip(generation_of(LogPosition{backup}), skip) + 1),
                  replaced ? position_above(*replaced) : no_position);
}

// The log of a crashed database that was replaced would stay, and keep rows that are erased later. The name
// may be the new database's by now, so it is judged under a lock that no holder of side files allows.
void remove_log_of(const File& replaced, const File& successor) {
  const platform::Path& path = replaced.path();
  if (old_format_of(replaced) != 0) {
    if (replaced.status().links == 0)
      legacy::remove_unneeded_side_files(replaced, legacy::read_header(replaced));
    return successor.sync_directory(path);
  }
  const std::optional<FileHeader> header = read_file_header(replaced);
  if (!header || replaced.status().links != 0) return;
  const std::optional<File> log = File::open(log_path(path, header->in_use.log_suffix), Access::write);
  if (!log || !try_lock_log(*log) || !log->has_its_name()) return;
  if (header->needs_log()) {
    survey_own_log(*header, path, *log);  // which refuses any other
  } else if (kind_of_log(*log, header) != LogKind::spent) {
    return;
  }
  reached("restore.removes_log");
  if (remove_log(*log)) successor.sync_directory(path);
}

bool is_file_of(const File& file, uint64_t database_id) {
  std::optional<FileHeader> header;
  unrecorded(
      "such a file is nobody's", [&] { header = read_file_header(file); }, Errc::corrupt, Errc::incompatible,
      Errc::io);
  return header && header->identity.database_id == database_id;
}

}  // namespace

std::optional<Restoration> read_restoration(const File& file, uint64_t database_id) {
  Restoration restoration;
  file.read(Restoration::offset, mutable_bytes_of(restoration));
  return is_sealed(bytes_of(restoration), database_id) ? std::optional(restoration) : std::nullopt;
}

RestoreTarget::RestoreTarget(const std::filesystem::path& target, const RestoreOptions& options,
                             std::vector<const File*> sources, Objection objection)
    : path_(platform::resolve_output(target)),
      sources_(std::move(sources)),
      objection_(std::move(objection)),
      replace_(options.replace),
      keep_rights_(options.keep_rights),
      meter_(path_, {0, options.on_progress}),
      old_(File::open(path_, Access::write)) {
  check_may_restore_to(path_, sources_);
  if (!old_) return;
  placed_ = platform::how_placed(target, *old_);
  lock_out_others(*old_);  // to fail early
  Membership(*old_).withdraw();
}

void RestoreTarget::lock_out_others(const File& file) const {
  const auto is_held = [&] {
    if (Membership(file).try_be_first()) return false;
    reached("restore.waits_for_holder");
    return true;
  };
  if (!outwait_the_dying(is_held))
    fail(Errc::busy, path_, "is in use; close every handle on it, or restore to another name");
  if (NoteFile::was_made_across_an_overlay(file, file)) fail_across_an_overlay(file, note_path(path_));
}

void RestoreTarget::check_replaceable(const File& file) const {
  if (const char* objection = replace_ ? nullptr : objection_(file))
    fail(Errc::invalid_argument, path_, objection, "; restore to another name, or ask to replace it");
}

void RestoreTarget::begin(const Geometry& geometry) {
  geometry_ = geometry;
  if (old_ && (keep_rights_ || old_->status().size != 0)) {  // an empty file counts as a new name
    if (!keep_rights_) check_rights_may_be_kept(*old_, placed_, sources_);
    sources_ = {&*old_};
  }
  new_.emplace(path_, sources_, platform::GivenTo::caller);
  new_->give_way();
  whole_.emplace(new_->file(), std::bind_front(&PendingFile::write, &*new_),
                 Grid(geometry.page_bytes, geometry.segment_bytes));
}

void RestoreTarget::finish(PageId page_limit, uint64_t features, Origin origin, const Heritage& heritage) {
  const File& file = new_.value().file();
  const uint64_t database_id = platform::random_u64();
  const LogPosition horizon = first_horizon(origin.position, old_);
  finish_database(file, geometry_, database_id, start_of(generation_of(horizon) + 1), horizon,
                  pages().finish(page_limit, database_id, horizon, features), heritage);
  seal(mutable_bytes_of(origin), database_id);
  file.write(Origin::offset, bytes_of(origin));
  Restoration restoration{.time = record_time_now()};
  if (old_ && is_file_of(*old_, origin.database_id)) restoration.first_own = heritage.history_end.commit + 1;
  seal(mutable_bytes_of(restoration), database_id);
  file.write(Restoration::offset, bytes_of(restoration));
  const uint64_t full_size = allocate_first_reserve(file);
  const uint64_t size = file.status().size;
  // It may have to give the name back, so nobody must commit to it before that is settled.
  const bool is_locked =
      file.file_system() != platform::FileSystemKind::network && Membership(file).try_be_first();
  new_->publish([&] { return claim(); });
  if (is_locked) unrecorded("its close unlocks it too", [&] { Membership(file).withdraw(); });
  if (!old_) return;
  unrecorded("`wharf compact` names a log that stays", [&] { remove_log_of(*old_, file); });
  // The disk may have room for the whole reserve only once the replaced file is closed.
  sources_.clear();
  old_.reset();
  file.errors().attempt("checkpoint.reserve", [&] {
    if (size < full_size && full_size - size <= file.disk_room()) file.allocate(size, full_size - size);
  });
}

std::optional<File> RestoreTarget::claim() const {
  std::optional<File> file = File::open(path_, Access::write);
  if (file) {
    lock_out_others(*file);
    check_replaceable(*file);
  }
  meter_.report();  // the caller's last chance to stop it
  return file;
}

}  // namespace wharf::ops
