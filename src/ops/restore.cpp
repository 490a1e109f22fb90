// A restore builds a new main file aside and renames it over the target.
//
// The new file is a database of its own, with a new identity, because its history parts from its source's:
// neither's log or increments may ever be applied to the other. So the rename is the only step that matters:
// a crash leaves the old database with its log, or the new one, whose first opener sets that log aside.
#include "attach/membership.h"
#include "base/hooks.h"
#include "files/file_header.h"
#include "files/pending_file.h"
#include "format1/header.h"
#include "log/record.h"
#include "ops/backup_chain.h"
#include "ops/raw_pages.h"
#include "shared/deadline.h"
#include "store/whole_file.h"

namespace wharf {
namespace ops {
namespace {

using platform::Access;
using platform::File;

// What the header of either format says about the file that a restore would replace.
struct Target {
  uint64_t database_id;
  bool ever_used;
  bool needs_log;
  LogPosition horizon;
  std::optional<Origin> origin{};  // if it came from a restore, and nothing has been committed to it
};

// Nullopt for anything but a database with a sound header.
std::optional<Target> read_target(const File& file) {
  std::optional<Target> target;
  const auto read = [&] {
    if (is_format_1(file)) {
      const format1::Header old = format1::read_header(file);
      target = {old.database_id, old.ever_used, old.needs_log, old.last_target};
    } else if (const std::optional<FileHeader> header = read_file_header(file)) {
      target = {header->identity.database_id, header->in_use.number != 0, header->needs_log(),
                header->closed.horizon};
    }
  };
  caught(read, Errc::corrupt, Errc::incompatible);
  Origin origin{};
  file.read(Origin::offset, mutable_bytes_of(origin));
  if (target && !target->ever_used && is_sealed(bytes_of(origin), target->database_id))
    target->origin = origin;
  return target;
}

// Why the file must not be replaced by that backup unasked, or null.
const char* objection_to_replacing(const File& file, const BackupHeader& backup) {
  if (file.status().size == 0) return nullptr;
  const std::optional<Target> target = read_target(file);
  if (!target) return "is damaged, or is not a Wharf database";
  if (target->origin && target->origin->database_id == backup.database_id)
    return target->origin->position > backup.position ? "holds newer data than the backup" : nullptr;
  if (target->database_id != backup.database_id) return "is another database than the backup's";
  if (target->needs_log) return "was not closed cleanly, and may hold newer data than the backup";
  if (target->horizon == no_position && target->ever_used)
    return "is damaged, and may hold newer data than the backup";
  return target->horizon > LogPosition{backup.position} ? "holds newer data than the backup" : nullptr;
}

class Restore {
 public:
  Restore(const std::filesystem::path& target, const RestoreOptions& options)
      : path_(platform::resolve_path(target)),
        replace_(options.replace),
        meter_(path_, {0, options.on_progress}),
        old_(File::open(path_, Access::write)) {
    if (!old_) return;
    lock_out_others(*old_);  // to fail early
    Membership(*old_).withdraw();
    chain_ = BackupChain(target_as_standby());
  }

  void apply_all(BackupReader reader) {
    while (reader.next_backup()) apply(reader);
  }

  BackupInfo finish() {
    const File& file = new_.value().file();
    chain_.for_each_stale_page([&](PageId id) {
      if (id < chain_.page_limit()) whole_->blank(id);
    });
    reached("restore.has_pages");
    const uint64_t database_id = platform::random_u64();
    const LogPosition horizon{last_.position};
    finish_database(file, {last_.page_bytes, last_.segment_bytes}, database_id,
                    start_of(generation_of(horizon) + 1), horizon,
                    whole_.value().finish(chain_.page_limit(), database_id, horizon));
    Origin origin = origin_of(last_);
    seal(mutable_bytes_of(origin), database_id);
    file.write(Origin::offset, bytes_of(origin));
    file.sync();

    const File target = take_target();
    new_->publish();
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
    if (!target || !target->origin) return std::nullopt;
    standby_ = RawPages::open(*old_);
    return BackupChain::Standby{*target->origin, &standby_->reader()};
  }

  void apply(BackupReader& reader) {
    chain_.check_next(reader);
    last_ = reader.header();
    if (!new_) {
      new_.emplace(path_, old_ ? &*old_ : reader.file());
      new_->give_way();
      whole_.emplace(new_->file(), std::bind_front(&PendingFile::write, &*new_),
                     Grid(last_.page_bytes, last_.segment_bytes));
    }
    meter_.begin("restoring", last_.pages_in_use * last_.page_bytes);
    chain_.append(reader, meter_, [&](ByteSpan page) { whole_->put(page); });
    info_ = reader.info();
  }

  File take_target() const {
    std::optional<File> file = File::open(path_, Access::create);
    if (!file) fail(Errc::not_found, path_, "its directory is gone");
    lock_out_others(*file);
    check_replaceable(*file);
    return std::move(*file);
  }

  platform::Path path_;
  bool replace_;
  Meter meter_;
  std::optional<File> old_;
  std::unique_ptr<RawPages> standby_;
  std::optional<PendingFile> new_;
  std::optional<WholeFile> whole_;
  BackupChain chain_;
  BackupHeader last_{};
  BackupInfo info_;
};

}  // namespace
}  // namespace ops

BackupInfo restore(const std::vector<std::filesystem::path>& files, const std::filesystem::path& target,
                   const RestoreOptions& options) {
  std::vector<ops::BackupReader> readers = ops::read_backup_files(files);
  ops::Restore work(target, options);
  for (ops::BackupReader& reader : readers) work.apply_all(std::move(reader));
  return work.finish();
}

BackupInfo restore(const ReadBytes& input, const std::filesystem::path& target,
                   const RestoreOptions& options) {
  ops::Restore work(target, options);
  work.apply_all({"the backup", input});
  return work.finish();
}

}  // namespace wharf
