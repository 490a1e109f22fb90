// A restore builds a new main file aside and renames it over the target.
//
// The new file is a database of its own, with a new identity, because its history parts from its source's:
// neither's log or increments may ever be applied to the other. So the rename is the only step that matters:
// a crash leaves the old database with its log, or the new one, whose first opener leaves that log alone.
#include <algorithm>

#include "attach/membership.h"
#include "base/hooks.h"
#include "checkpoint/room.h"
#include "files/file_header.h"
#include "files/file_match.h"
#include "files/log_file.h"
#include "files/pending_file.h"
#include "files/side_names.h"
#include "legacy/leftovers.h"
#include "log/record.h"
#include "ops/backup_chain.h"
#include "ops/branch_mender.h"
#include "ops/fork_guard.h"
#include "ops/raw_pages.h"
#include "platform/output.h"
#include "shared/deadline.h"
#include "store/whole_file.h"

namespace wharf {
namespace ops {
namespace {

using platform::Access;
using platform::File;
using platform::Placed;

// What the header of either format says about the file that a restore would replace.
struct Target {
  uint64_t database_id;
  bool ever_used;
  LogPosition horizon;
  std::optional<Origin> origin{};  // if it came from a restore

  bool is_standby() const { return origin && !ever_used; }
  bool descends_from(uint64_t id) const { return database_id == id || (origin && origin->database_id == id); }
  bool is_standby_of(const BackupHeader& backup) const {
    return is_standby() && descends_from(backup.database_id);
  }
};

// Nullopt for anything but a database with a sound header.
std::optional<Target> read_target(const File& file) {
  std::optional<Target> target;
  const auto read = [&] {
    if (old_format_of(file) != 0) {
      const legacy::Header old = legacy::read_header(file);
      target = {old.database_id, old.ever_used, old.horizon, parse_origin(old.origin(), old.database_id)};
    } else if (const std::optional<FileHeader> header = read_file_header(file)) {
      const uint64_t id = header->identity.database_id;
      target = {id, header->in_use.number != 0, header->closed.horizon, read_origin(file, id)};
    }
  };
  caught(read, Errc::corrupt, Errc::incompatible, Errc::io);
  return target;
}

bool is_standby_of(const File& file, const BackupHeader& backup) {
  const std::optional<Target> target = read_target(file);
  return target && target->is_standby_of(backup);
}

// Why the file must not be replaced by that backup unasked, or null. A copy that is put back uses its
// positions again, so a lower one does not show that the backup has the target's commits.
const char* objection_to_replacing(const File& file, const BackupHeader& backup) {
  if (file.status().size == 0) return nullptr;
  const std::optional<Target> target = read_target(file);
  if (!target) return "is damaged, or is not a Wharf database";
  if (target->is_standby_of(backup)) {
    const bool is_newer =
        target->origin->position > backup.position && !was_made_for(backup, *target->origin);
    return is_newer ? "holds newer data than the backup" : nullptr;
  }
  if (target->database_id != backup.database_id) return "is another database than the backup's";
  if (target->horizon > LogPosition{backup.position}) return "holds newer data than the backup";
  const bool is_blank = !target->ever_used && target->horizon == no_position;
  return is_blank ? nullptr : "has been written, and may hold newer data than the backup";
}

// A database that is replaced keeps its rights, or its users would be shut out. But where others can rename files, one
// of them may have chosen which file has the name, and so who would read the rows.
void check_rights_may_be_kept(const File& file, Placed placed, std::span<const File* const> backups) {
  const auto is_more_private = [&](const File* backup) { return file.has_other_readers_than(*backup); };
  const bool is_more_open =
      backups.empty() ? !file.status().is_private : std::ranges::any_of(backups, is_more_private);
  if (placed == Placed::by_its_owner || (placed == Placed::by_anyone && !is_more_open)) return;
  fail(Errc::invalid_argument, file.path(),
       placed == Placed::by_a_stranger ? concat("belongs to user ", file.status().owner)
                                       : "can be read by users who may be unable to read the backup",
       ", and others could have given it that name, so it was left untouched; if its owner and mode are "
       "right for ",
       "the restored rows, pass --keep-rights (keep_rights in a program), and else restore to another name");
}

// Far above the backup's position, and above any that its source or an earlier restore of it is likely to use.
// So their tickets are not taken for this database's.
LogPosition first_horizon(Position backup) {
  constexpr Generation distance = 1 << 24;
  return LogPosition{backup + number_of(start_of(distance + platform::random_u64() % distance))};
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

class Restore {
 public:
  // `sources` are the backups, unless they come in a stream.
  Restore(const std::filesystem::path& target, const RestoreOptions& options,
          std::vector<const File*> sources = {})
      : path_(platform::resolve_output(target)),
        sources_(std::move(sources)),
        replace_(options.replace),
        keep_rights_(options.keep_rights),
        meter_(path_, {0, options.on_progress}),
        old_(File::open(path_, Access::write)) {
    if (!old_) return;
    placed_ = platform::how_placed(target, *old_);
    lock_out_others(*old_);  // to fail early
    Membership(*old_).withdraw();
    chain_ = BackupChain(target_as_standby());
  }

  void apply_all(BackupReader& reader) {
    while (reader.next_backup()) apply(reader);
  }

  BackupInfo finish() {
    const File& file = new_.value().file();
    if (chain_.needs_mending()) mend_branches(whole_.value(), chain_, path_, meter_);
    chain_.for_each_stale_page([&](PageId id) {
      if (id < chain_.page_limit()) whole_->blank(id);
    });
    reached("restore.has_pages");
    const uint64_t database_id = platform::random_u64();
    const LogPosition horizon = first_horizon(last_.position);
    finish_database(
        file, {last_.page_bytes, last_.segment_bytes}, database_id, start_of(generation_of(horizon) + 1),
        horizon,
        whole_.value().finish(chain_.page_limit(), database_id, horizon,
                              last_.database_version == fed_page_format_version ? feed_feature : 0),
        {.history_end = last_.history_end});
    Origin origin = origin_of(last_);
    seal(mutable_bytes_of(origin), database_id);
    file.write(Origin::offset, bytes_of(origin));
    allocate_first_reserve(file);
    new_->publish([&] { return claim_target(); });
    if (old_) unrecorded("`wharf compact` names a log that stays", [&] { remove_log_of(*old_, file); });
    return info_;
  }

 private:
  // The kernel may drop a killed process's locks a little after its death, so a holder is given a moment.
  void lock_out_others(const File& file) const {
    for (const Deadline grace(platform::second); !Membership(file).try_be_first();) {
      if (grace.passed())
        fail(Errc::busy, path_, "is in use; close every handle on it, or restore to another name");
      reached("restore.waits_for_holder");
      platform::sleep_for(grace.nap(10 * platform::millisecond));
    }
  }

  void check_replaceable(const File& file) const {
    if (const char* objection = replace_ ? nullptr : objection_to_replacing(file, last_)) {
      fail(Errc::invalid_argument, path_, objection, "; restore to another name, or ask to replace it");
    }
  }

  std::optional<BackupChain::Standby> target_as_standby() {
    const std::optional<Target> target = read_target(old_.value());
    if (!target || !target->is_standby()) return std::nullopt;
    standby_ = RawPages::open(*old_);
    return BackupChain::Standby{target->origin.value(), &standby_->reader()};
  }

  void apply(BackupReader& reader) {
    chain_.check_next(reader);
    last_ = reader.header();
    if (!new_) {
      // Before the target's users get any rows. Only a standby's objection can be met by a later increment.
      if (old_ && !is_standby_of(*old_, last_)) check_replaceable(*old_);
      if (old_ && (keep_rights_ || old_->status().size != 0)) {  // an empty file counts as a new name
        if (!keep_rights_) check_rights_may_be_kept(*old_, placed_, sources_);
        sources_ = {&*old_};
      }
      new_.emplace(path_, sources_, platform::GivenTo::caller);
      new_->give_way();
      whole_.emplace(new_->file(), std::bind_front(&PendingFile::write, &*new_),
                     Grid(last_.page_bytes, last_.segment_bytes));
    }
    meter_.begin("restoring", last_.pages_in_use * last_.page_bytes);
    chain_.append(reader, meter_, [&](ByteSpan page) { whole_->put(page); });
    info_ = reader.info();
  }

  std::optional<File> claim_target() const {
    std::optional<File> file = File::open(path_, Access::write);
    if (file) {
      lock_out_others(*file);
      check_replaceable(*file);
    }
    meter_.report();  // the caller's last chance to stop it
    return file;
  }

  platform::Path path_;
  Placed placed_ = Placed::by_its_owner;
  std::vector<const File*> sources_;
  bool replace_;
  bool keep_rights_;
  Meter meter_;
  std::optional<File> old_;
  std::unique_ptr<RawPages> standby_;
  std::optional<PendingFile> new_;
  std::optional<WholeFile> whole_;
  BackupChain chain_;
  BackupHeader last_{};
  BackupInfo info_;
};

BackupInfo restore_files(const std::vector<std::filesystem::path>& files, const std::filesystem::path& target,
                         const RestoreOptions& options) {
  std::vector<BackupReader> readers = read_backup_files(files, platform::resolve_input);
  std::vector<const platform::File*> sources(readers.size());
  std::ranges::transform(readers, sources.begin(), &BackupReader::file);
  Restore work(target, options, std::move(sources));
  for (BackupReader& reader : readers) work.apply_all(reader);
  return work.finish();
}

BackupInfo restore_stream(const ReadBytes& input, const std::filesystem::path& target,
                          const RestoreOptions& options) {
  Restore work(target, options);
  BackupReader reader("the backup", input);
  work.apply_all(reader);
  return work.finish();
}

}  // namespace
}  // namespace ops

BackupInfo restore(const std::vector<std::filesystem::path>& files, const std::filesystem::path& target,
                   const RestoreOptions& options) {
  return ops::ForkGuard::run(ops::restore_files, files, target, options);
}

BackupInfo restore(const ReadBytes& input, const std::filesystem::path& target,
                   const RestoreOptions& options) {
  return ops::ForkGuard::run(ops::restore_stream, input, target, options);
}

}  // namespace wharf
