#include "legacy/leftovers.h"

#include "base/hooks.h"
#include "legacy/locks.h"

namespace wharf::legacy {
namespace {

using platform::Access;
using platform::File;

// Wharf 0.1.0 began "-shm" with a sector of zeros and a note of this size, until it had recovered.
constexpr uint64_t unsigned_shared_bytes = disk_sector_bytes + 16;

bool starts_with_zeros(const File& file) {
  std::array<char, disk_sector_bytes> start{};
  file.read(0, start);
  return all_zeros(start);
}

// False if it is left to a later opener. A lock is an older process's, which will be refused or serves another main file.
// A file that must keep its name, as in a sticky directory, at least loses its rows.
bool try_discard(const File& file) {
  if (file.locked_by_another(0, INT64_MAX)) return false;
  if (!file.has_its_name() || platform::remove_file(file.path()) || !file.has_its_name()) return true;
  const std::optional<File> writer = File::open(file.path(), Access::write);
  if (writer && writer->status().identity == file.status().identity && file.is_flagged() &&
      file.status().links == 1)
    writer->truncate(0);
  return false;
}

// No recovery needed these files. After a power cut they may hold anything.
bool try_remove_scratch(const File& main, const char* suffix, const Leftovers& leftovers) {
  const std::optional<File> file = File::open(platform::sibling_path(main.path(), suffix), Access::read);
  if (!file) return true;
  const bool is_ours = (leftovers.are_flagged != 0 && file->is_flagged()) ||
                       SharedHeader::of(*file).is_signed() ||
                       (file->status().size == unsigned_shared_bytes && starts_with_zeros(*file));
  return !is_ours || try_discard(*file);
}

bool try_remove_log(const File& main, const Header& header, const Leftovers& leftovers) {
  const std::optional<Log> log = Log::open(main, header);
  if (!log) return true;
  const File& file = log->file();
  const bool is_spent = log->has_own_segments()
                            ? static_cast<uint32_t>(log->fingerprint()) == leftovers.spent_log
                            : !log->has_foreign_segments() && !log->may_hide_commits() &&
                                  leftovers.are_flagged != 0 && file.is_flagged() && starts_with_zeros(file);
  if (is_spent) {
    reached("upgrade.removes_log");
    return try_discard(file);
  }
  if (log->may_hide_commits()) return false;
  if (!log->has_own_segments()) return true;
  if (file.locked_by_another(0, INT64_MAX)) return false;
  reached("upgrade.sets_log_aside");
  platform::rename_file(file.path(),
                        platform::sibling_path(file.path(), concat("-aside-", std::hex, log->fingerprint())));
  return true;
}

bool try_remove_side_files(const File& main, const Header& header, const Leftovers& leftovers) {
  bool are_gone = try_remove_log(main, header, leftovers);
  are_gone &= try_remove_scratch(main, "-shm", leftovers);
  if (header.format == 1) are_gone &= try_remove_scratch(main, "-retained", leftovers);
  return are_gone;
}

}  // namespace

Leftovers leftovers_of(const Recovery& recovery) {
  const Header& header = recovery.header();
  const Log* log = header.needs_log ? recovery.followed_log() : recovery.found_log();
  const bool is_spent = log != nullptr && (header.needs_log || !log->may_hold_more_than(header));
  // A flag proves nothing if the main file has one too, as after `chmod -R +t`.
  return {static_cast<uint16_t>(header.format), static_cast<uint16_t>(!recovery.main().is_flagged()),
          is_spent ? static_cast<uint32_t>(log->fingerprint()) : 0};
}

void remove_leftovers(const File& main) {
  const auto remove = [&] {
    const Leftovers leftovers = read_leftovers(main);
    if (leftovers.format == 0) return;
    reached("upgrade.finds_leftovers");
    const Identity identity = read_file_header(main).value().identity;
    const Header header{leftovers.format, identity.page_bytes, identity.segment_bytes, identity.database_id};
    if (!main.has_its_name() || !try_remove_side_files(main, header, leftovers)) return;
    // This is needed also if another has just removed them, or a power cut could bring them back.
    main.sync_directory(main.path());
    clear_leftovers(main);
  };
  if (!main.errors().attempt("upgrade.tidy", remove)) reached("upgrade.keeps_leftovers");
}

void remove_unneeded_side_files(const File& main, const Header& header) {
  try_remove_side_files(main, header, leftovers_of(Recovery(main, header)));
}

}  // namespace wharf::legacy
