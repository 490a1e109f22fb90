#include "legacy/locks.h"

#include "base/hooks.h"
#include "files/file_header.h"
#include "legacy/log.h"
#include "shared/backoff.h"

namespace wharf::legacy {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;

// Members shared the first, readers that worked alone shared the second, and a first opener took both exclusively.
// All their other locks lay above these.
constexpr uint64_t presence_byte = uint64_t{1} << 61;
constexpr uint64_t frozen_byte = presence_byte + 1;
// No older release locks this one. We share it for as long as we have any other, so that a waiter knows that its wait
// will end. It decides only which error a waiter gives.
constexpr uint64_t at_work_byte = INT64_MAX - 1;

// The kernel may drop a killed process's locks a little after its death. So a refusal needs this many sightings,
// which take a second. One who has less time makes do with fewer.
constexpr int sightings_to_refuse = 200;
constexpr int sightings_to_refuse_min = 10;
constexpr platform::Nanos nap = 5 * platform::millisecond;

bool is_old_and_named(const File& main) {
  return main.has_its_name() && old_format_of(main) != 0;
}

// An opener locked the log before the main file. One that is paused in between may already have decided to
// join a session, and would then never look at the header again.
bool has_locked_log(const File& main) {
  const std::optional<File> log = File::open(Log::path_beside(main, old_format_of(main)), Access::read);
  return log && log->locked_by_another(0, INT64_MAX);
}

// Locks on an overlay are not seen through the directory that really holds the file, nor the reverse. From layout 2 on,
// "-shm" had its own time of birth, and then on which side it was opened.
void refuse_if_seen_across_an_overlay(const File& main) {
  const std::optional<File> shared = File::open(platform::sibling_path(main.path(), "-shm"), Access::read);
  if (!shared) return;
  const SharedHeader last = SharedHeader::of(*shared);
  const size_t born = last.layout_version == 2 ? 4 : 3;
  const bool overlay = shared->file_system() == platform::FileSystemKind::overlay;
  if (last.is_signed() && last.layout_version >= 2 &&
      std::cmp_equal(last.words[born], shared->provenance().born) && (last.words[born + 1] != 0) != overlay) {
    fail(Errc::incompatible, main.path(),
         "was opened on the other side of an overlay file system, where locks ",
         "cannot be seen from here; use it from that side. If nothing has it open there, delete ",
         shared->path());
  }
}

}  // namespace

SharedHeader SharedHeader::of(const File& shared) {
  SharedHeader header{};
  try_read(shared, 0, mutable_bytes_of(header));
  return header;
}

bool show_at_work(const File& main) {
  return main.try_lock(at_work_byte, 1, LockKind::shared);
}

// It delegates so that the destructor runs if it throws.
OldFileLock::OldFileLock(const File& main, Purpose purpose, const Deadline& deadline) : OldFileLock(main) {
  const platform::Nanos began = platform::now();
  for (int sightings = 0; !try_take(purpose);) {
    release();
    // Another program's lock on the whole file may hide an older handle's, and is no sign of one.
    const bool by_stranger = main.locked_by_another(presence_byte - 1, 1);
    const bool by_older_release = !by_stranger && !main.locked_by_another(at_work_byte, 1);
    if (!is_old_and_named(main)) return;
    if (by_stranger) deadline.check(main.path(), "another program, which has locked the whole file");
    if (by_older_release &&
        ++sightings >= (deadline.passed() ? sightings_to_refuse_min : sightings_to_refuse)) {
      fail(Errc::incompatible, main.path(), "has format ", old_format_of(main),
           " and is open in an older release of Wharf, which cannot share it with this one; close it there "
           "first");
    }
    deadline.check(main.path(), "another process, which is using it or upgrading it from an older format");
    reached("upgrade.waits");
    Backoff::sleep_after(by_older_release ? 0 : platform::now() - began, deadline.nap(nap), deadline);
  }
  is_held_ = is_old_and_named(main);
  if (is_held_) refuse_if_seen_across_an_overlay(main);
}

bool OldFileLock::try_take(Purpose purpose) const {
  if (!show_at_work(main_)) return false;
  if (purpose == Purpose::read)
    return main_.try_lock(frozen_byte, 1, LockKind::shared) && !main_.locked_by_another(presence_byte, 1);
  return main_.try_lock(presence_byte, 2, LockKind::exclusive) &&
         !main_.locked_by_another(presence_byte, at_work_byte - presence_byte) && !has_locked_log(main_);
}

// This fails only if the program has closed the descriptor, and then the open fails too.
void OldFileLock::release() const noexcept {
  main_.errors().attempt("lock.release", [&] { main_.unlock(presence_byte, INT64_MAX - presence_byte); });
}

}  // namespace wharf::legacy
