#include "legacy/format1/older_release.h"

#include "base/buffer.h"
#include "base/hooks.h"
#include "files/side_files.h"
#include "log/record.h"

namespace wharf::format1 {
namespace {

using platform::Access;
using platform::File;
using platform::LockKind;

// Members shared the first, readers that worked alone shared the second, and a first opener took both
// exclusively. Each of them also locked a byte of its own.
constexpr uint64_t presence_byte = uint64_t{1} << 61;
constexpr uint64_t frozen_byte = presence_byte + 1;
constexpr uint64_t first_own_byte = uint64_t{1} << 62;

// Our readers lock the next byte along with it, which tells them from an older release's.
constexpr uint64_t own_reader_bytes = 2;
// One more shows that the lock was taken during this upgrade, and so hides none that matters.
constexpr uint64_t stepped_back_bytes = 3;
constexpr platform::Nanos reader_period = 50 * platform::millisecond;

// The kernel may drop a killed process's locks a little after its death.
constexpr int sightings_to_refuse = 200;
constexpr platform::Nanos nap = 5 * platform::millisecond;

constexpr uint64_t unsigned_bytes_max = disk_sector_bytes + 16;  // with its note of how far the log had got

// How "-shm" starts.
struct SessionHeader {
  static constexpr uint64_t signature = 0x6D68'7366'7261'6857;  // "Wharfshm"

  uint64_t magic;
  uint32_t layout_version;
  uint32_t session;
  std::array<uint64_t, 4> identities;
  platform::FileTime born;  // these two from layout 2 on
  uint64_t through_overlay;
};

// The length of the oldest reader's lock, or 0.
uint64_t first_reader_bytes(const File& main) {
  const std::optional<platform::ByteRange> lock = main.find_lock(frozen_byte, 1);
  return lock && lock->offset == frozen_byte ? lock->size : 0;
}

// One that works alone locks its own byte only at the end of its open.
bool has_older_handle(const File& main) {
  return first_reader_bytes(main) == 1 || main.locked_by_another(first_own_byte, INT64_MAX - first_own_byte);
}

// Such a lock may hide an older handle's, and is no sign of one.
bool locked_by_stranger(const File& main) {
  return main.locked_by_another(presence_byte - 1, 1);
}

bool try_lock(const File& main, Purpose purpose) {
  if (purpose == Purpose::upgrade)
    return !has_older_handle(main) && main.try_lock(presence_byte, 1, LockKind::exclusive);
  if (main.try_lock(frozen_byte, own_reader_bytes, LockKind::shared) &&
      !main.locked_by_another(presence_byte, 1))
    return true;
  main.unlock(frozen_byte, own_reader_bytes);
  return false;
}

[[noreturn]] void fail_open_in_older_release(const File& main) {
  fail(Errc::incompatible, main.path(),
       "has format 1 and is open in an older release of Wharf, which cannot ",
       "share it with this one; close it there first");
}

// Locks on an overlay are not seen through the directory that really holds the file, nor the reverse.
void refuse_if_seen_across_an_overlay(const File& main) {
  const std::optional<File> shared = File::open(platform::sibling_path(main.path(), "-shm"), Access::read);
  SessionHeader last{};
  if (!shared || shared->read(0, mutable_bytes_of(last)) < sizeof last) return;
  const bool overlay = shared->file_system() == platform::FileSystemKind::overlay;
  if (last.magic == SessionHeader::signature && last.layout_version == 2 &&
      last.born == shared->provenance().born && (last.through_overlay != 0) != overlay) {
    fail_across_an_overlay(main, *shared);
  }
}

}  // namespace

bool lock_out_older_releases(const File& main, Purpose purpose, const Deadline& deadline) {
  for (int sightings = 0; main.has_its_name() && !try_lock(main, purpose);) {
    const bool stranger = locked_by_stranger(main);
    if (stranger) deadline.check(main.path(), "another program, which has locked the whole file");
    sightings = !stranger && has_older_handle(main) ? sightings + 1 : 0;
    if (sightings == sightings_to_refuse || (sightings > 0 && deadline.passed()))
      fail_open_in_older_release(main);
    deadline.check(main.path(), "another process, which is upgrading it from format 1 or recovering it");
    reached("upgrade.waits");
    platform::sleep_for(deadline.nap(nap));
  }
  if (!main.has_its_name()) {
    main.unlock(presence_byte, 1 + own_reader_bytes);
    return false;
  }
  refuse_if_seen_across_an_overlay(main);
  return true;
}

std::optional<platform::Nanos> ReaderLock::step() {
  const bool upgrading = main_.locked_by_another(presence_byte, 1);
  if (upgrading && !has_stepped_back_) step_back();
  if (!upgrading && has_stepped_back_) {
    main_.unlock(frozen_byte + own_reader_bytes, stepped_back_bytes - own_reader_bytes);
    has_stepped_back_ = false;
  }
  return platform::main_thread_has_ended() ? std::nullopt : std::optional(reader_period);
}

// The upgrade may fail at any moment, so the file is never without a lock of ours.
void ReaderLock::step_back() {
  if (!spare_) {
    std::optional<File> file = File::open(main_.path(), Access::read);
    if (!file || file->status().identity != main_.status().identity ||
        !file->try_lock(frozen_byte, own_reader_bytes, LockKind::shared))
      return;
    spare_ = std::move(file);
  }
  main_.unlock(frozen_byte, stepped_back_bytes);
  has_stepped_back_ = main_.try_lock(frozen_byte, stepped_back_bytes, LockKind::shared);
  if (!has_stepped_back_) return;
  spare_.reset();
  reached("upgrade.reader_stepped_back");
}

// A reader of ours that is paused never steps back, and must not hold up the upgrade.
void refuse_if_open_in_older_release(const File& main) {
  for (int looks = 0; looks < sightings_to_refuse && first_reader_bytes(main) == own_reader_bytes; ++looks) {
    reached("upgrade.waits_for_readers");
    platform::sleep_for(nap);
  }
  if (has_older_handle(main)) fail_open_in_older_release(main);
}

// That format needed neither of these files after a crash. One that is locked serves another main file.
void end_last_session(const File& main) {
  for (const char* suffix : {"-retained", "-shm"}) {
    const std::optional<File> file = File::open(platform::sibling_path(main.path(), suffix), Access::write);
    if (!file || file->locked_by_another(0, INT64_MAX)) continue;
    std::array<char, disk_sector_bytes> start{};
    const bool empty = file->read(0, start) == 0;
    // The first release wrote the signature only once it had recovered. A longer file may be a user's, and so may a
    // flagged one after `chmod -R +t`.
    const bool unsigned_yet =
        std::string_view(suffix) == "-shm" && all_zeros(start) && file->status().size <= unsigned_bytes_max;
    const bool flagged = file->is_flagged() && !main.is_flagged();
    if (load<SessionHeader>(start.data()).magic == SessionHeader::signature) {
      file->write(offsetof(SessionHeader, session), bytes_of(uint32_t{0}));
    } else if (!empty && !unsigned_yet && !flagged) {
      continue;
    }
    platform::remove_file(file->path());
  }
}

}  // namespace wharf::format1
