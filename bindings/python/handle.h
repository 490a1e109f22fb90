// The handle behind a wharf.Database, which any thread may close while others are in its calls.
//
// Those calls share the one C++ copy, so that a fork leaves none behind on another thread's stack. A close
// interrupts them, and waits for those of other threads. If one is left, the last to leave ends the copy.
#pragma once

#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "python/gil.h"

namespace wharf::python {

// All but the atomics and `failure_` is used with the GIL.
class DatabaseObject {
 public:
  // For as long as a call is without the GIL.
  class Call {
   public:
    explicit Call(DatabaseObject& object);
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

   private:
    DatabaseObject& object_;
    uint64_t forks_ = fork_count();
  };

  ~DatabaseObject() { end_and_warn(); }
  Database& handle();
  void close();

  std::optional<Database> database;
  std::atomic<bool> closed = false;
  Ref reopen_arguments;
  uint64_t attached_at_fork = fork_count();

 private:
  std::vector<std::thread::id>& callers();
  bool await_other_threads();
  bool another_thread_is_closing() const;
  void await_closer();
  void close_as_first();
  void close_and_keep_failure(Database& closing);
  void close_again();
  void end_and_warn() noexcept;

  std::vector<std::thread::id> callers_;
  uint64_t forks_ = 0;  // when they were listed
  bool closer_waits_ = false;
  struct Closer {
    std::thread::id thread;
    uint64_t forks;
  };
  std::optional<Closer> closer_;                  // while a close is under way
  std::atomic<bool> closes_without_gil_ = false;  // and sets `failure_` without asking for it
  std::optional<Error> failure_;                  // of the first close
  std::set<uint64_t> told_;                       // the threads that know of it
};

// Returns `call(Database&)`, run without the GIL.
auto waiting(DatabaseObject& self, const auto& call) {
  Database& database = self.handle();
  const DatabaseObject::Call under_way(self);
  try {
    return without_gil([&] { return call(database); }, &self.closed);
  } catch (const Error& error) {
    if (!self.closed || error.code() != Errc::interrupted) throw;
    throw Error(error.code(), std::string(error.what()) + "; the handle was closed");
  }
}

}  // namespace wharf::python
