// Closes the databases that a program leaves open when it exits, as LMDB and SQLite allow. Otherwise their rows would stay in
// logs, which the program's users do not know to copy or delete along with the data file.
//
// This comes after the program's exit handlers and destructors, which may still use a database. Its other threads
// may too, so each is stopped for good as it enters or leaves a call.
// If one does not leave its call within a second, not counting waits for the disk, or exit() was
// called from inside one, as by a signal handler, the files stay as after a kill.
#pragma once

#include <atomic>
#include <chrono>

namespace wharf {

// Each library that has this file defines that. No other thread is in a call by then, and none will be.
void close_at_exit();

// How long a thread may wait for the write lock before it asks again. Zero at exit, which may stop the lock's holder.
std::chrono::nanoseconds time_before_exit();

// True in a child that was forked while another thread was in a call.
bool may_have_inherited_half_a_call();

// False, with a warning, if this thread is inside a call, as a signal handler's is. That call may hold what a close needs.
bool may_close();

// A database has one from its open until its close is over. An exit cannot ask the list of them, whose mutex it may hold.
class CountedAsOpen {
 public:
  CountedAsOpen() noexcept;
  CountedAsOpen(const CountedAsOpen&) = delete;
  CountedAsOpen& operator=(const CountedAsOpen&) = delete;
  ~CountedAsOpen();
};

// While there is one, an exit waits for its call for as long as a commit waits for the disk.
class WaitingForDisk {
 public:
  WaitingForDisk() noexcept;
  WaitingForDisk(const WaitingForDisk&) = delete;
  WaitingForDisk& operator=(const WaitingForDisk&) = delete;
  ~WaitingForDisk();
};

// Marks the calling thread as inside a call of the program's, where pthread_cancel cannot end it. They nest.
class InCall {
 public:
  InCall() noexcept;
  InCall(const InCall&) = delete;
  InCall& operator=(const InCall&) = delete;
  ~InCall();

 private:
  uint32_t& depth_;
  std::atomic<size_t>* callers_ = nullptr;  // of the outermost
  int cancel_state_ = 0;
};

// For a callback that may switch to another fiber. While it lives, the thread's calls do not nest in those under way, which an
// exit still waits for.
class OutsideCalls {
 public:
  OutsideCalls() noexcept;
  OutsideCalls(const OutsideCalls&) = delete;
  OutsideCalls& operator=(const OutsideCalls&) = delete;
  ~OutsideCalls();

 private:
  uint32_t depth_;
};

}  // namespace wharf
