// The processes of a benchmark. The driver itself never opens a database and has one thread, so it can
// always fork, and killing the crew leaves nobody attached.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "harness/figures.h"
#include "harness/shared_memory.h"
#include "support/process.h"

namespace bench {

// Members die with the driver, and when the Crew is destroyed.
class Crew {
 public:
  using Body = std::function<void(size_t member)>;

  // With `as_threads`, one process holds every member, and members cannot be signalled.
  Crew(size_t size, bool as_threads, Body body);
  ~Crew();

  // Starts every member, and returns the common starting time once all have called await_start.
  uint64_t start(uint64_t not_before_ns = 0);
  uint64_t await_start();

  void restart(size_t member);
  void send(size_t member, int signal);
  // The members that send(SIGKILL) has ended since the last call. Throws if any member has failed.
  std::vector<size_t> reap();
  // Both return once every member has ended, and throw if any has failed.
  void join();
  void kill_all();

  // Whether a member has returned, or was reaped.
  bool has_ended(size_t member) const {
    return as_threads_ ? returned_[member].get() : process_id(member) == 0;
  }
  pid_t process_id(size_t member) const { return seats_.at(member).id(); }
  std::vector<pid_t> process_ids() const;
  // CPU time used so far, by ended processes too.
  uint64_t cpu_ns() const;

 private:
  struct Seat {
    pid_t id() const { return process ? process->id() : 0; }
    void signal(int number);

    std::unique_ptr<wharf::test::Process> process;  // null once it has ended
    bool killed = false;
  };
  struct Signals {
    std::atomic<size_t> ready;
    Cell<> start_ns;
    std::atomic<uint32_t> has_start;  // a futex
    FirstMessage failure;
  };

  std::optional<size_t> reap_one(bool wait);
  void run_member(size_t member);
  void run_process(size_t index);

  size_t size_;
  bool as_threads_;
  Body body_;
  std::vector<Seat> seats_;
  uint64_t ended_cpu_ns_ = 0;
  Shared<Signals> signals_;
  SharedArray<Cell<bool>> returned_{size_};
};

// Runs `body` in a process of its own. What it throws is thrown here, as a std::runtime_error.
Json run_in_child(const std::function<Json()>& body);

// Calls `work` for each of `parts`, from one thread per core. Each thread calls `make_work` once.
void run_in_parallel(size_t parts, const std::function<std::function<void(size_t part)>()>& make_work);

}  // namespace bench
