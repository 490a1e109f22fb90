#include "sqlite/wal_mode.h"

#include "sqlite/errors.h"
#include "sqlite/main_file.h"

namespace wharf::sqlite {
namespace {

constexpr int write_lock = 0, checkpoint_lock = 1, first_read_lock = 3;

}  // namespace

WalMode::WalMode(MainFile& file) : file_(file), frames_(file) {}

// The other locks keep connections to one index apart, and this index has one.
int WalMode::lock_index(int first, int count, int flags, Tries& tries) {
  const bool locks = (flags & SQLITE_SHM_LOCK) != 0;
  if ((flags & SQLITE_SHM_SHARED) != 0 && first >= first_read_lock && state_ != State::writes)
    return locks ? begin_reading(tries) : end_reading();
  if (first == write_lock && locks && state_ == State::reads) {
    if (file_.was_replaced()) return SQLITE_READONLY_DBMOVED;  // SQLite asks only in the other modes
    // This may be BEGIN EXCLUSIVE, and the commit will ask for no lock.
    const int code = file_.lock(SQLITE_LOCK_EXCLUSIVE, tries);
    if (code == SQLITE_OK)
      state_ = State::writes;
    else
      file_.unlock(SQLITE_LOCK_SHARED);
    return code;
  }
  if (first == write_lock && !locks && state_ == State::writes) return end_writing();
  if (first == checkpoint_lock && count == 1 && locks) return checkpoint();
  return SQLITE_OK;
}

// Between transactions, SQLite is leaving the mode. In one, it would go on to lock nothing at all.
int WalMode::lock_file() const {
  if (state_ == State::idle) return SQLITE_OK;
  throw Error(Errc::invalid_argument, "locking_mode=EXCLUSIVE was set inside this transaction; run it again");
}

// SQLite follows a large commit with a checkpoint of its own, and ignores how that ends. It would cost more than the commit.
int WalMode::checkpoint() {
  const size_t frames = frames_.take_count_of_commit();
  const size_t threshold = frames != 0 ? file_.automatic_checkpoint_frames() : 0;
  return threshold != 0 && frames >= threshold ? SQLITE_BUSY : file_.make_whole();
}

int WalMode::begin_reading(Tries& tries) {
  const int code = guarded(SQLITE_IOERR_LOCK, [&] { return file_.lock(SQLITE_LOCK_SHARED, tries); });
  // After a plain SQLITE_BUSY, SQLite would try for ten seconds, whatever the busy handler says.
  if (code != SQLITE_OK) return code == SQLITE_BUSY ? SQLITE_BUSY_RECOVERY : code;
  if (state_ == State::begins_again || file_.may_keep_cached_pages()) {
    state_ = State::reads;
  } else {
    frames_.spoil_index();
    state_ = State::begins_again;
  }
  return SQLITE_OK;
}

int WalMode::end_reading() {
  if (state_ == State::begins_again) return SQLITE_OK;
  state_ = State::idle;
  return file_.unlock(SQLITE_LOCK_NONE);
}

int WalMode::end_writing() {
  state_ = State::reads;
  frames_.end_writing();
  return file_.unlock(SQLITE_LOCK_SHARED);
}

}  // namespace wharf::sqlite
