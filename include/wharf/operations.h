// Operating a database: backup, restore, check, salvage, compact, and waiting for a change.
//
// Calls that take a Database work beside live writers. Every failure is a wharf::Error, or whatever one
// of the caller's own functions threw. Options::interrupted ends any of them.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wharf/wharf.h"

namespace wharf {

struct Progress {
  std::string_view phase;  // such as "copying"
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;  // 0 if unknown
};

// Called on the caller's thread, after about every megabyte. Throwing from it abandons the work.
using OnProgress = std::function<void(const Progress&)>;

// How fast long work goes.
struct Pace {
  uint64_t bytes_per_second = 256 << 20;  // of the database's pages; 0 for no limit
  OnProgress on_progress;
};

// ---- Backup and restore

using WriteBytes = std::function<void(Bytes)>;             // takes all the bytes, or throws
using ReadBytes = std::function<size_t(std::span<char>)>;  // fills some of the span; 0 at the end

struct BackupInfo {
  uint64_t database_id = 0;
  Position position = 0;  // it holds exactly the commits up to here
  uint64_t since = 0;     // 0 for a full backup
  // BackupOptions::since for an increment on top of this backup. It is a token of 63 bits, and has no order.
  uint64_t next_since = 0;
  uint64_t pages = 0;       // stored in it
  uint64_t bytes = 0;       // its size
  Point point;              // of its last commit; zeros if that was stored by a release before 0.3
  uint64_t lost_pages = 0;  // of `pages`; see BackupOptions::allow_damage
};

struct BackupOptions {
  uint64_t since = 0;  // an earlier backup's next_since, to store only what has changed
  Pace pace;
  uint64_t database_id = 0;  // that backup's, if known, so that a mix-up is refused now and not by restore
  // Off because the feed holds rows that have been erased, and makes each increment larger. Turn it on if consumers must
  // go on from their points after a restore (journal/feed.md).
  bool with_feed = false;
  // Lets a full backup go on past the tables' pages that are damaged or unreadable. It marks those as lost, so that after a
  // restore their rows give Errc::corrupt, as they do now, and it then replaces no file. It is off because a schedule that
  // ignored BackupInfo::lost_pages would in time discard its last sound backup, and because the next increment stores every
  // page. Turn it on once a backup has failed for damage (journal/bugs/random-damage-to-the-main-file.md).
  bool allow_damage = false;
  // The earlier backup's, if known. If that was taken in a cluster which the database has left, only this shows that it fits.
  Point point{};
};

// Writes one snapshot. A stream that was cut short is refused by verify_backup and restore.
WHARF_API BackupInfo backup(Database& database, const WriteBytes& output, const BackupOptions& options = {});
// The same to a file, which appears, or is replaced, only once it is whole and durable.
WHARF_API BackupInfo backup(Database& database, const std::filesystem::path& file,
                            const BackupOptions& options = {});

// What a backup says of itself, unverified and without its counts of pages and bytes.
WHARF_API BackupInfo describe_backup(const std::filesystem::path& file);

// Checks every byte of a full backup and its increments, and describes the last. It accepts and refuses just
// what a restore to a new name does, with the same errors. The one exception is an increment that is given
// alone, of which only its own bytes are checked. Errc::corrupt if a backup is damaged or incomplete.
WHARF_API BackupInfo verify_backups(const std::vector<std::filesystem::path>& files,
                                    const OnProgress& on_progress = {});
// The same for the backups in one file or stream.
WHARF_API BackupInfo verify_backup(const ReadBytes& input, const OnProgress& on_progress = {});
WHARF_API BackupInfo verify_backup(const std::filesystem::path& file, const OnProgress& on_progress = {});

struct RestoreOptions {
  bool replace = false;  // even if the target holds data that the backups do not
  OnProgress on_progress;
  // Keep the target's owner and mode even in a directory that others can write. Without this, a restore there refuses
  // a target that is another user's, or that is more open than the backups.
  bool keep_rights = false;
};

// Makes `target` the database that the last backup holds, atomically, and describes that backup. The input
// is a full backup and then its increments in order, or only increments if `target` came from a restore
// and has not been written since.
//
// Errc::busy while the target is open anywhere, except by onlookers. Errc::invalid_argument for backups that are
// out of order, and for a target that has been written or has other or newer data, unless it is to be replaced.
WHARF_API BackupInfo restore(const std::vector<std::filesystem::path>& files,
                             const std::filesystem::path& target, const RestoreOptions& options = {});
// The same from backups that follow one another in one stream.
WHARF_API BackupInfo restore(const ReadBytes& input, const std::filesystem::path& target,
                             const RestoreOptions& options = {});

// ---- Check and salvage

struct Damage {
  uint64_t page = 0;
  uint64_t file_offset = 0;
  std::string owner;  // such as `table "accounts"`
  std::string cause;
};

struct CheckReport {
  Position position = 0;
  // Empty if all is well. After 1,000 it has only each owner's first, and an owner's last counts those left out.
  std::vector<Damage> damage;
  uint64_t tables = 0;
  uint64_t rows = 0;
  uint64_t page_bytes = 0;
  uint64_t pages = 0;
  uint64_t free_pages = 0;
  // As in Stats, with what this check found when it compared the log's copies. None counts as damage.
  uint64_t log_repairs = 0;
  uint64_t log_doubts = 0;
  uint64_t note_failures = 0;
};

// Verifies every page in use and the whole structure, in one snapshot. Damage is reported, not thrown.
WHARF_API CheckReport check(Database& database, const Pace& pace = {});

struct Loss {
  std::optional<std::string> table;  // none if the loss is not confined to one
  Range keys;                        // rows may be missing or wrong only here
  std::string cause;
};

struct SalvageReport {
  uint64_t tables = 0;
  uint64_t rows = 0;
  uint64_t stray_rows = 0;   // of those, in "lost+found" tables because their own table is unknown
  std::vector<Loss> losses;  // empty if the copy is complete
};

// Copies every readable row of `source`, which need not open, to a new database at `target`.
// The source is not changed.
WHARF_API SalvageReport salvage(const std::filesystem::path& source, const std::filesystem::path& target,
                                const OnProgress& on_progress = {});

// ---- Compaction

struct CompactOptions {
  // Snapshots from before the pages were moved and cleared still read the old ones. If one outlasts this, the call
  // fails with Errc::busy; the moves are kept, so the next try is quick.
  std::chrono::nanoseconds snapshot_wait = std::chrono::minutes(2);
  // The disk space is given back as a hole in any case. The file is shortened at once if no other handle has it open,
  // and otherwise by the last close.
  bool shorten_file = true;
  Pace pace = {.bytes_per_second = 32 << 20};  // of what it writes
};

struct CompactReport {
  uint64_t moved_pages = 0;
  uint64_t released_bytes = 0;
  uint64_t file_bytes_before = 0;
  uint64_t file_bytes_after = 0;
};

// Moves pages towards the start of the file, gives the rest back to the file system, and clears what was erased.
// It then fails with Errc::busy if erased rows stay in a leftover (wharf/files.h), or in a log that an archive needs.
WHARF_API CompactReport compact(Database& database, const CompactOptions& options = {});

// ---- Waiting for a change

struct Change {
  enum class Kind {
    none,      // the timeout passed
    certain,   // the commit at `position` is the first such change
    possible,  // the log no longer says what happened up to `position`, so look at the data
  };

  Kind kind = Kind::none;
  Position position = 0;  // durable. Pass it to the next call, and no change is missed

  explicit operator bool() const { return kind != Kind::none; }
};

inline constexpr std::chrono::nanoseconds no_timeout = std::chrono::nanoseconds::max();

// Sleeps until there is a durable commit, by any process, after `after`: a position that this database
// gave out, such as a snapshot's, or a ticket's token.
WHARF_API Change wait_for_commit(Database& database, Position after,
                                 std::chrono::nanoseconds timeout = no_timeout);

// The same for a commit that adds, changes or erases a row in `keys`, or drops the table. It counts even if
// a later commit has undone it. For one key, use {key, key + '\0'}.
WHARF_API Change wait_for_change(Database& database, Table table, const Range& keys, Position after,
                                 std::chrono::nanoseconds timeout = no_timeout);

}  // namespace wharf
