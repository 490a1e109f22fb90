// The one way in which the tests and the tools fork, stop and kill.
#pragma once

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <optional>
#include <string>
#include <system_error>

namespace wharf::test {

// A forked process that runs `body`, and exits with 0 if that returns and 1 if it throws. It is killed with
// this object, or when the thread that forked it ends. Once it is known to have ended, signals go nowhere, so
// none can reach a stranger that was given its id.
class Process {
 public:
  explicit Process(const std::function<void()>& body) {
    const pid_t parent = getpid();
    std::fflush(nullptr);  // or both would print what is buffered
    id_ = fork();
    if (id_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
    if (id_ == 0) run(parent, body);
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { kill(); }

  // Joins one of `owners` whose process has ended, and returns it; or their end if none has. With `wait`, it
  // first sleeps until a child ends. `process_of` gives a pointer to an owner's Process, which may be null.
  // Polling each would cost a system call for each.
  static auto join_any(auto& owners, const auto& process_of, bool wait) {
    siginfo_t child{};
    waitid(P_ALL, 0, &child, WEXITED | WNOWAIT | (wait ? 0 : WNOHANG));
    if (child.si_pid == 0) return owners.end();
    for (auto owner = owners.begin(); owner != owners.end(); ++owner) {
      Process* process = process_of(*owner);
      if (process == nullptr || process->ended_ || process->id_ != child.si_pid) continue;
      process->join();
      return owner;
    }
    waitpid(child.si_pid, nullptr, 0);  // a child from before exec, which would otherwise be found for ever
    return owners.end();
  }

  pid_t id() const { return id_; }
  // The first that its main thread has.
  std::optional<pid_t> child() const {
    const std::string own = std::to_string(id_);
    pid_t found = 0;
    if (!ended_) std::ifstream("/proc/" + own + "/task/" + own + "/children") >> found;
    return found > 0 ? std::optional(found) : std::nullopt;
  }

  void signal(int number) const {
    if (!ended_) ::kill(id_, number);
  }
  void resume() const { signal(SIGCONT); }
  // Returns once it is dead.
  void kill() {
    signal(SIGKILL);
    join();
  }

  // Whether it has stopped or ended since the last call.
  bool poll() { return collect(WNOHANG | WUNTRACED); }
  // Waits for its end.
  void join() {
    while (!ended_) collect(0);
  }

  // What poll, join or kill last found.
  bool has_ended() const { return ended_; }
  bool has_succeeded() const { return ended_ && status_ == 0; }
  bool was_killed() const { return WIFSIGNALED(status_) && WTERMSIG(status_) == SIGKILL; }
  int wait_status() const { return status_; }
  std::string ending() const {
    return WIFSIGNALED(status_) ? std::string("crashed: ") + strsignal(WTERMSIG(status_))
                                : "exited with status " + std::to_string(WEXITSTATUS(status_));
  }
  std::chrono::microseconds cpu_time() const {
    return std::chrono::seconds(usage_.ru_utime.tv_sec + usage_.ru_stime.tv_sec) +
           std::chrono::microseconds(usage_.ru_utime.tv_usec + usage_.ru_stime.tv_usec);
  }

 private:
  [[noreturn]] static void run(pid_t parent, const std::function<void()>& body) noexcept {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    // The parent may have died before that call. From a new PID namespace it is seen as 0.
    if (getppid() != parent && getppid() != 0) _exit(1);
    int status = 0;
    try {
      body();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "a child of %s failed: %s\n", program_invocation_short_name, error.what());
      status = 1;
    }
    std::fflush(nullptr);
    _exit(status);
  }

  bool collect(int flags) {
    if (ended_) return false;
    const pid_t found = wait4(id_, &status_, flags, &usage_);
    if (found == 0 || (found < 0 && errno == EINTR)) return false;
    if (found < 0)
      status_ = W_EXITCODE(1, 0);  // another wait took its status, which must not pass for success
    ended_ = !WIFSTOPPED(status_);
    return true;
  }

  pid_t id_ = 0;
  int status_ = 0;
  rusage usage_{};
  bool ended_ = false;
};

}  // namespace wharf::test
