// Restores backups.
#include <algorithm>

#include "base/hooks.h"
#include "files/file_header.h"
#include "legacy/header.h"
#include "ops/backup/backup_chain.h"
#include "ops/backup/branch_mender.h"
#include "ops/backup/restore_target.h"
#include "ops/fork_guard.h"
#include "ops/salvage/raw_pages.h"
#include "platform/output.h"
#include "tree/root_record.h"

namespace wharf {
namespace ops {
namespace {

using platform::File;

// What is known of the file that a restore would replace, in either format.
struct Target {
  uint64_t database_id;
  bool ever_used;
  LogPosition horizon;
  std::optional<Origin> origin{};  // if it came from a restore
  CommitNumber last_commit = 0;
  bool is_unwritten = false;  // since that restore, though it may have been used

  bool is_standby() const { return origin && (!ever_used || is_unwritten); }
  bool descends_from(uint64_t id) const { return database_id == id || (origin && origin->database_id == id); }
  bool is_standby_of(const BackupHeader& backup) const {
    return is_standby() && descends_from(backup.database_id);
  }
};

// A restored database's own commits lie past its backup. If it needs its log, the header shows only those of
// earlier sessions, but each session's first commit stamps the root page.
bool is_unwritten(const File& file, const FileHeader& header, LogPosition backup) {
  if (header.winner().history_end.position > backup) return false;
  if (!header.needs_log()) {
    const NodeRecord& node = header.closed.node;  // a lone database has one too, if it is archived
    return (header.closed.features & node_feature) == 0 || (!node.settings.is_member() && node.term == 0);
  }
  bool is_as_restored = false;
  unrecorded("it then counts as written", [&] {
    const std::unique_ptr<RawPages> pages = RawPages::open(file);
    is_as_restored = pages->reader().read(tree::root_page).stamp() <= backup && pages->doubts().empty() &&
                     pages->stale_reads() == 0;
  });
  return is_as_restored;
}

// Nullopt for anything but a database with a sound header.
std::optional<Target> read_target(const File& file) {
  std::optional<Target> target;
  const auto read = [&] {
    if (old_format_of(file) != 0) {
      const legacy::Header old = legacy::read_header(file);
      target = {old.database_id, old.ever_used, old.horizon, parse_origin(old.origin(), old.database_id)};
    } else if (const std::optional<FileHeader> header = read_file_header(file)) {
      const uint64_t id = header->identity.database_id;
      target = {id, header->in_use.number != 0, header->closed.horizon, read_origin(file, id),
                header->winner().history_end.commit};
      if (target->origin)
        target->is_unwritten = is_unwritten(file, *header, LogPosition{target->origin->position});
    }
  };
  unrecorded("the caller then refuses to replace it unasked", read, Errc::corrupt, Errc::incompatible,
             Errc::io);
  return target;
}

// Why the file must not be replaced by that backup unasked, or null. A copy that is put back uses its
// positions again, so a lower one does not show that the backup has the target's commits. `passed_standby` is the id of a
// standby whose commits the backups do have.
const char* objection_to_replacing(const File& file, const BackupHeader& backup, uint64_t passed_standby) {
  if (file.status().size == 0) return nullptr;
  const std::optional<Target> target = read_target(file);
  if (!target) return "is damaged, or is not a Wharf database";
  if (target->is_standby_of(backup))
    return target->database_id == passed_standby
               ? nullptr
               : "holds newer data than the backup, or commits that it lacks";
  if (target->database_id != backup.database_id) return "is another database than the backup's";
  if (target->horizon > LogPosition{backup.position}) return "holds newer data than the backup";
  const bool is_blank = !target->ever_used && target->horizon == no_position;
  return is_blank ? nullptr : "has been written, and may hold newer data than the backup";
}

class Restore {
 public:
  // `sources` are the backups, unless they come in a stream.
  Restore(const std::filesystem::path& target, const RestoreOptions& options,
          std::vector<const File*> sources = {})
      : target_(target, options, std::move(sources), [this](const File& file) {
          return objection_to_replacing(
              file, last_, standby_ && !chain_.lacks_standbys_commits() ? standby_->database_id : 0);
        }) {
    if (target_.old()) chain_ = BackupChain(target_as_standby(*target_.old()));
  }

  void apply_all(BackupReader& reader) {
    while (reader.next_backup()) apply(reader);
  }

  BackupInfo finish() {
    WholeFile& pages = target_.pages();
    if (chain_.needs_mending()) mend_branches(pages, chain_, target_.path(), target_.meter());
    chain_.for_each_stale_page([&](PageId id) {
      if (id < chain_.page_limit()) pages.blank(id);
    });
    reached("restore.has_pages");
    const uint64_t features =
        (last_.has(pages_with_feed) ? feed_feature : 0) | (last_.has(pages_with_nonces) ? nonces_feature : 0);
    target_.finish(chain_.page_limit(), features, origin_of(last_), {.history_end = last_.history_end});
    return info_;
  }

 private:
  std::optional<BackupChain::Standby> target_as_standby(const File& old) {
    const std::optional<Target> target = read_target(old);
    if (!target || !target->is_standby()) return std::nullopt;
    standby_ = target;
    standbys_pages_ = RawPages::open(old);
    Point last{0, target->last_commit};
    unrecorded(
        "an epoch of 0 matches no backup's",
        [&] { last.epoch = tree::read_root_record(standbys_pages_->reader()).epoch_tag; }, Errc::corrupt);
    return BackupChain::Standby{target->origin.value(), last, &standbys_pages_->reader()};
  }

  void apply(BackupReader& reader) {
    chain_.check_next(reader);
    last_ = reader.header();
    if (!target_.has_begun()) {
      // Before the target's users get any rows. Only a standby's objection can be met by a later increment.
      if (const auto& old = target_.old(); old && !(standby_ && standby_->is_standby_of(last_)))
        target_.check_replaceable(*old);
      target_.begin({last_.page_bytes, last_.segment_bytes});
    }
    target_.meter().begin("restoring", last_.pages_in_use * last_.page_bytes);
    chain_.append(reader, target_.meter(), [&](ByteSpan page) { target_.pages().put(page); });
    info_ = reader.info();
  }

  RestoreTarget target_;
  std::optional<Target> standby_;
  std::unique_ptr<RawPages> standbys_pages_;
  BackupChain chain_;
  BackupHeader last_{};
  BackupInfo info_;
};

BackupInfo restore_files(const std::vector<std::filesystem::path>& files, const std::filesystem::path& target,
                         const RestoreOptions& options) {
  BackupFiles backups(files, platform::resolve_input);
  Restore work(target, options, backups.open_files());
  backups.read_each([&](BackupReader& reader) { work.apply_all(reader); });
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
