// A connection in SQLite's own WAL mode, which is the only one in which SQLite tells a VFS of each checkpoint.
//
// SQLite then keeps one shared lock on the file for good, and locks the WAL's index for each transaction. This turns those
// locks back into the file's, so that transactions are the same in every mode.
#pragma once

#include "sqlite/wal_frames.h"

namespace wharf::sqlite {

class MainFile;
class Tries;

class WalMode {
 public:
  explicit WalMode(MainFile& file);

  WalFrames& frames() { return frames_; }
  int lock_index(int first, int count, int flags, Tries& tries);  // for xShmLock
  int lock_file() const;                                          // for xLock

 private:
  int checkpoint();
  int begin_reading(Tries& tries);
  int end_reading();
  int end_writing();

  // In `begins_again`, SQLite is about to find that the index has changed, and so unlock it and lock it again.
  enum class State { idle, begins_again, reads, writes };

  MainFile& file_;
  WalFrames frames_;
  State state_ = State::idle;
};

}  // namespace wharf::sqlite
