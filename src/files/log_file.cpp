#include "files/log_file.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "files/file_match.h"
#include "files/side_names.h"
#include "log/bad_blocks.h"
#include "log/record.h"
#include "shared/deadline.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;

// A first opener locks the first byte exclusively while it judges a log, and whoever takes a log's name away the second.
// Which of the later ones a holder shares says for which main file it is held.
constexpr uint64_t judging_byte = 0, name_byte = 1, holding_bytes = uint64_t{1} << 60;
// Each main file has a range of these, in which a member takes a byte at random.
constexpr platform::ByteRange vouching_bytes{uint64_t{5} << 58, uint64_t{1} << 58};
constexpr uint64_t vouching_bytes_per_main = uint64_t{1} << 24;

// A remover that is running is done well within this, and the log then keeps its usual name.
constexpr platform::Nanos remover_patience = 50 * platform::millisecond;
constexpr platform::Nanos remover_nap = 500 * platform::microsecond;

constexpr uint32_t names_searched_max = 10'000;  // for spent logs, past names that are free

uint64_t holding_byte_for(const File& main) {
  return 2 + main.status().identity.digest() % (holding_bytes - 3);
}

uint64_t first_vouching_byte_for(const File& main) {
  const uint64_t ranges = vouching_bytes.size / vouching_bytes_per_main;
  return vouching_bytes.offset + main.status().identity.digest() % ranges * vouching_bytes_per_main;
}

// False too if any piece cannot be read, so that such a file is left as it is and stops nothing.
bool all_pieces_are(const File& file, const auto& is_right) {
  std::vector<char> bytes(std::min<uint64_t>(file.status().size, 64 << 10));
  for (size_t offset = 0, size = 0;; offset += size) {
    if (caught([&] { size = file.read(offset, bytes); }, Errc::io)) return false;
    if (size == 0) return true;
    if (!is_right(offset, ByteSpan(bytes).first(size))) return false;
  }
}

bool is_blank(const File& file) {
  return all_pieces_are(file, [](uint64_t /*offset*/, ByteSpan piece) { return all_zeros(piece); });
}

bool is_start_of(const File& part, const File& whole) {
  return all_pieces_are(part, [&](uint64_t offset, ByteSpan piece) {
    std::vector<char> theirs(piece.size());
    return whole.read(offset, theirs) == piece.size() && std::ranges::equal(piece, theirs);
  });
}

void empty_log(const File& log) {
  if (const platform::FileStatus status = log.status(); status.links != 1 || status.size == 0) return;
  reached("close.empties_side_file");
  log.truncate(0);
  log.sync();
}

// Those who still hold it for this main file are not attached, since the caller is the first opener. And nobody holds a
// log that a remover has locked. False if it was left to such a remover.
bool remove_if_spent(const File& found, const File& main, const FileHeader& header) {
  if (!found.try_lock(judging_byte, 1, LockKind::exclusive)) return true;
  const auto is_ours_and_spent = [&] { return is_spent(found, header) && main.has_its_name(); };
  for (const Deadline patience(remover_patience); !found.try_lock(name_byte, 1, LockKind::exclusive);) {
    platform::sleep_for(patience.nap(remover_nap));
    if (!patience.passed()) continue;
    reached("open.passes_remover");
    if (is_ours_and_spent()) empty_log(found);  // a later mark may no longer show that it is spent
    return false;
  }
  if (is_held_for_another_main(found, main) || !is_ours_and_spent()) return true;
  reached("open.removes_spent_log");
  remove_spent_log(found, main);
  return true;
}

// A session that died before it had recorded its log's name may have left one past the name that is `recorded`.
void for_each_log(const File& main, uint32_t recorded, const auto& visit) {
  for (uint32_t suffix = 0;; ++suffix) {
    const std::optional<File> found = File::open_found(log_path(main.path(), suffix), Access::write);
    if (found) visit(*found, suffix);
    if (!found && suffix > std::min(recorded, names_searched_max)) return;
  }
}

bool has_trusted_owner(const File& log, const File& main) {
  const uint32_t owner = log.status().owner;
  return owner == 0 || owner == platform::own_user() || owner == main.status().owner;
}

// See pass_rights_on. Where there are no labels, it is enough that only the owner of both files can have put them together.
bool is_meant_for(const File& log, const File& main) {
  if (log.can_have_label()) return log.label() == main.provenance().birthmark;
  const uint32_t owner = log.status().owner;
  return owner == main.status().owner && log.is_in_directory_of(owner);
}

std::optional<File> open_needed_log(const platform::Path& path, Access access) {
  try {
    return File::open(path, access);
  } catch (const Error& error) {
    const std::optional<uint32_t> owner = platform::owner_if_unreadable(path);
    if (!owner || access != Access::read) throw;
    fail(error.code(), path, "cannot open: Permission denied; only user ", *owner,
         " or root can give this log the main ",
         "file's rights, so have one of them open the database, or close every handle");
  }
}

}  // namespace

File create_log(const File& main, FileHeader& header, uint32_t& suffix) {
  INVARIANT(!header.needs_log() && header.closed_is_durable);
  suffix = 0;
  for_each_log(main, header.in_use.log_suffix, [&](const File& found, uint32_t its_suffix) {
    // If its remover dies, it must lie among the names that are searched.
    if (!remove_if_spent(found, main, header)) suffix = its_suffix;
    // The mark is about to name another, so this is done once.
    if (its_suffix == header.in_use.log_suffix && found.has_its_name() &&
        kind_of_log(found, header) == LogKind::unsaved && try_lock_log(found))
      give_back_zeros(found);
  });
  for (;; ++suffix) {
    const platform::Path path = log_path(main.path(), suffix);
    // If we die, the new log too must lie among the names that are searched.
    if (suffix > uint64_t{header.in_use.log_suffix} + 1) {
      if (platform::owner_at(path)) continue;
      header.in_use.log_suffix = suffix;
      rewrite_marks(main, header);
    }
    std::optional<File> log = File::create_like(path, main);
    if (log && try_hold_log(*log, main) && !is_held_for_another_main(*log, main) && log->has_its_name())
      return std::move(*log);
  }
}

void remove_blank_logs(const File& main, uint32_t own_suffix) {
  const auto remove = [&](const File& found, uint32_t suffix) {
    if (suffix == own_suffix || !is_blank(found) || !try_lock_log(found) || !is_blank(found)) return;
    reached("close.removes_empty_log");
    remove_log(found);
  };
  main.errors().attempt("log.remove",
                        [&] { for_each_log(main, own_suffix, remove); });  // or the next first opener does it
}

File open_named_log(const File& main, const FileHeader& header, Access access) {
  const platform::Path path = log_path(main.path(), header.in_use.log_suffix);
  std::optional<File> log =
      header.needs_log() ? open_needed_log(path, access) : File::open_found(path, Access::read);
  const bool is_forged = log && may_be_forged(*log, main, header.in_use.log_owner);
  if (!log || (!header.needs_log() && (is_forged || kind_of_log(*log, header) != LogKind::spent)))
    log = File::anonymous(path);
  if (!header.needs_log()) return std::move(*log);
  survey_own_log(header, main.path(), *log);  // which refuses any other file
  if (is_forged) {
    fail(Errc::read_only, path, "has commits that the main file needs, but it belongs to user ",
         log->status().owner, ", who did not create the log and could have forged them; ", to_trust_a_log);
  }
  if (!is_meant_for(*log, main)) refuse_more_private_log(*log, main);
  return std::move(*log);
}

// No change of its rights shuts out its owner, or anyone who has it open.
bool may_go_on_with(const File& log, const File& main) {
  return has_trusted_owner(log, main) && log.is_private_like(main);
}

// A killed attempt leaves the log's first bytes, which the next one removes.
File copy_log(const File& log, const File& main, uint32_t& suffix) {
  std::optional<File> copy;
  while (!copy) {
    const platform::Path path = log_path(main.path(), ++suffix);
    if (const auto found = File::open_found(path, Access::write);
        found && try_lock_log(*found) && is_start_of(*found, log))
      remove_log(*found);
    copy = File::create_like(path, main);
  }
  try {
    pass_rights_on(*copy, main);
    fill_copy_of_log(*copy, log);
  } catch (const Error&) {
    remove_log(*copy);
    throw;
  }
  return std::move(*copy);
}

void fill_copy_of_log(const File& copy, const File& log) {
  const uint64_t size = log.status().size;
  const uint64_t had = copy.status().size;
  try {
    copy.allocate(0, size);
  } catch (const Error&) {
    copy.truncate(had);  // or it would keep the last of a full disk
    throw;
  }
  std::vector<char> bytes(1 << 20);
  for (uint64_t offset = 0; offset < size; offset += bytes.size())
    copy.write(offset, std::span(bytes).first(log.read(offset, bytes)));
  copy.sync();
  copy.sync_directory(copy.path());
}

void fail_no_place_for_rows(const File& log) {
  fail(Errc::read_only, log.path(),
       "is another user's, or is more open than the main file, so it is no place for ",
       "new rows, and it could not be checkpointed; make room on the disk, or have root give it the main "
       "file's owner and mode");
}

// In any other directory, whoever can put a log there can replace the main file too.
bool may_be_forged(const File& log, const File& main, uint32_t recorded_owner) {
  return log.status().owner != recorded_owner && !has_trusted_owner(log, main) &&
         log.is_in_sticky_directory();
}

// The holder of a copy can rename the original's log beside it, and would get rows that were written after that user was
// shut out. No tag tells a copy from its original, so the rights must.
void refuse_more_private_log(const File& log, const File& main) {
  if (log.is_open_to_users_of(main, Access::read)) return;
  const std::string_view from = main.path().name(), to = log.path().name();
  fail(Errc::read_only, log.path(),
       "is closed to some of the main file's readers, and may be the log of another ",
       "copy; if it belongs here, give it that file's rights: chown --reference=", from, " ", to,
       "; chmod --reference=", from, " ", to, " (for an access list: getfacl ", from,
       " | setfacl --set-file=- ", to, ")");
}

// A log may be more private than its main file: the file system has no access lists, a container cannot name the owner, or
// the main file gets a chmod while nobody has it open. The log's label names the one file that it may then be recovered into.
// The holder of a copy could write anything in the copy's mark, and a careless chmod anything in the log's mode.
// With no time of birth, a later file could have the same birthmark, so there only a log that needs the label has it.
void pass_rights_on(const File& log, const File& main) {
  log.copy_rights(main);
  const platform::Provenance origin = main.provenance();
  const uint64_t label =
      origin.born == 0 && log.is_open_to_users_of(main, Access::read) ? 0 : origin.birthmark;
  if (label != log.label()) log.set_label(label);
}

uint64_t identity_of_log(const File& log) {
  return checksum(bytes_of(log.provenance().birthmark), log.status().identity.digest());
}

bool try_hold_log(const File& log, const File& main) {
  if (!log.try_lock(holding_byte_for(main), 1, LockKind::shared)) return false;
  reached("open.holds_log");
  return log.has_its_name();
}

bool is_held_for_another_main(const File& log, const File& main) {
  const uint64_t own = holding_byte_for(main);
  return log.locked_by_another(judging_byte, own) || log.locked_by_another(own + 1, holding_bytes - own);
}

platform::ByteLock holding_lock(const File& main) {
  return {{holding_byte_for(main), 1}, LockKind::shared};
}

platform::ByteLock vouching_lock(const File& main) {
  return {{first_vouching_byte_for(main) + platform::random_u64() % vouching_bytes_per_main, 1},
          LockKind::exclusive};
}

// If another program's lock is in the way, joiners must go by the log's rights.
void vouch_for_log(const File& log, const File& main) {
  const platform::ByteLock lock = vouching_lock(main);
  log.try_lock(lock.bytes.offset, lock.bytes.size, lock.kind);
}

bool is_vouched_for(const File& log, const File& main) {
  const auto lock = log.find_lock(first_vouching_byte_for(main), vouching_bytes_per_main, LockKind::shared);
  return lock && lock->size == 1;
}

bool try_lock_log(const File& log) {
  return log.try_lock(name_byte, holding_bytes - name_byte, LockKind::exclusive);
}

void unlock_log(const File& log) {
  log.unlock(0, vouching_bytes.end());
}

// Without its log, a main file must itself say which positions have been used.
bool is_spent(const File& log, const std::optional<FileHeader>& main) {
  if (main && (main->needs_log() || !main->closed_is_durable)) return log.status().size == 0;
  const LogKind kind = kind_of_log(log, main);
  if (kind == LogKind::unmarked) return is_blank(log);
  return kind == LogKind::spent && main && first_unused_position(*main, log) == main->closed.floor;
}

void give_back_zeros(const File& log) {
  std::vector<char> bytes(64 << 10);
  const auto discard = [&] {
    for (uint64_t offset = 0, zeros_from = 0;; offset += bytes.size()) {
      const bool is_whole = log.read(offset, bytes) == bytes.size();
      if (is_whole && all_zeros(bytes)) continue;
      if (zeros_from < offset) log.discard(zeros_from, offset - zeros_from);
      if (!is_whole) return;
      zeros_from = offset + bytes.size();
    }
  };
  if (!succeeds(discard)) reached("close.keeps_zeros");  // as on a file system with no holes
}

bool remove_log(const File& log) {
  if (!log.has_its_name()) return false;
  if (platform::remove_if_permitted(log.path())) return true;
  empty_log(log);
  return false;
}

// The directory's sync keeps a power cut from bringing back rows that have been erased, or a part of the log that no longer
// shows that it is spent. The log's own is for ext4 with no journal, where its inode would stay on the disk, and claim blocks
// that other files have since been given (journal/bugs/power-cut-without-journal-wipes-main-file.md).
void remove_spent_log(const File& log, const File& main) {
  if (!remove_log(log) || log.status().size == 0) return;
  if (main.has_its_name()) main.sync_directory(main.path());
  if (log.status().links != 0) return;
  // If this fails, the log's last close frees it.
  main.errors().attempt("log.remove", [&] {
    log.truncate(0);
    log.sync();
  });
}

}  // namespace wharf
