// Reads keep the GIL, since taking it back can cost 5 ms, until one has to wait for the disk.
//
// From then to the end of that call the GIL is released, and the transaction is marked as being in use. No Python
// code runs on this thread meanwhile.
#pragma once

#include <optional>
#include <string>

#include "python/gil.h"

namespace wharf::python {

// What keeps other threads off a transaction and its cursors while a read has released the GIL. It is used with the GIL.
class Turn {
 public:
  // Returns with it free, as it stays until this thread next runs Python code or releases the GIL. False if its holder
  // will never go on, as in a forked child or an exiting interpreter. The engine's objects must then be left alone.
  [[nodiscard]] bool await() noexcept { return !is_taken_ || wait_until_free(); }

 private:
  friend class Reading;

  bool wait_until_free() noexcept;

  bool is_taken_ = false;
  uint64_t forks_ = 0;  // when it was last taken
  size_t waiters_ = 0;
};

// One call of the engine, which must touch no Python object. The turn must be free.
class Reading {
 public:
  explicit Reading(Turn& turn);
  Reading(const Reading&) = delete;
  Reading& operator=(const Reading&) = delete;
  ~Reading();

  static bool has_released_gil();
  static bool could_release_gil();  // if so, the engine must read by calls
  // Takes the place of pread throughout this module's copy of the engine.
  static ssize_t read(int descriptor, void* into, size_t bytes, off_t offset);

 private:
  bool may_release_gil() const;
  void release_gil();

  Turn& turn_;
  PyThreadState* saved_ = nullptr;
};

// Receives a value from the engine straight into a new bytes object, unless the GIL has been released.
class NewBytes final : public ValueSink {
 public:
  char* allocate(size_t bytes) override;
  Ref take() { return copy_ ? to_bytes(*copy_) : std::move(object_); }

 private:
  Ref object_;
  std::optional<std::string> copy_;
};

}  // namespace wharf::python
