#include "host/while_primary.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "api/state.h"
#include "commit/write_gate.h"
#include "files/overwriting.h"
#include "host/glance.h"
#include "host/state_directory.h"
#include "net/relay.h"
#include "platform/output.h"
#include "wharf/wharf.h"

namespace wharf::cluster {
namespace {

constexpr Time look_gap = std::chrono::milliseconds(20);
constexpr Time election_grace = std::chrono::seconds(1);  // a primary may well win its own election
constexpr Time ending_grace = std::chrono::seconds(5);
constexpr Time proof_gap = std::chrono::seconds(1);
constexpr Time proof_patience = std::chrono::seconds(5);  // a relay's restart takes less
constexpr Time copy_patience = std::chrono::seconds(5);   // files are put back one by one
constexpr int cannot_run = 127;
constexpr int killed_by_signal = 128;

// A process that kills a group if the command dies. Linux does that only for the command's own child, and only if that keeps its user.
class Warden {
 public:
  Warden() {
    if (pipe2(ends_.data(), O_CLOEXEC) != 0) refuse_with_errno("make a pipe");
    id_ = fork();
    if (id_ < 0) refuse_with_errno("start a process");
    if (id_ != 0) return;
    setpgid(0, 0);
    close(ends_[1]);
    pid_t group = 0;
    for (ssize_t size = 1; size > 0 || (size < 0 && errno == EINTR);)
      size = read(ends_[0], &group, sizeof group);
    if (group > 1) kill(-group, SIGKILL);
    _exit(0);
  }
  Warden(const Warden&) = delete;
  Warden& operator=(const Warden&) = delete;

  ~Warden() {
    kill(id_, SIGKILL);
    while (waitpid(id_, nullptr, 0) < 0 && errno == EINTR) continue;
    for (const int end : ends_) close(end);
  }

  bool guard(pid_t group) const { return write(ends_[1], &group, sizeof group) > 0; }

 private:
  std::array<int, 2> ends_{};
  pid_t id_;
};

// The program leads a group of its own, so that its children end with it.
class Program {
 public:
  explicit Program(std::vector<std::string>& words) {
    std::vector<char*> arguments(words.size() + 1);
    std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
    const pid_t parent = getpid();
    id_ = fork();
    if (id_ < 0) refuse_with_errno("start " + words.front());
    setpgid(id_, id_);  // in both, since either may come first
    if (id_ != 0) return;
    // The command ignores these for its own sake, and an exec would leave them ignored.
    for (const int ignored : {SIGPIPE, SIGXFSZ}) std::signal(ignored, SIG_DFL);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && warden_.guard(getpid()))
      execvp(arguments.front(), arguments.data());
    std::fprintf(stderr, "wharf cluster: cannot run %s: %s\n", arguments.front(),
                 std::generic_category().message(errno).c_str());
    _exit(cannot_run);
  }
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  ~Program() {
    kill(-id_, SIGTERM);
    for (const Time deadline = steady_now() + ending_grace; has_peers();
         std::this_thread::sleep_for(look_gap)) {
      if (steady_now() < deadline) continue;
      kill(-id_, SIGKILL);
      while (waitpid(-id_, nullptr, 0) > 0 || errno == EINTR) continue;
      break;
    }
  }

  // None while it runs. It is not reaped before the end, so no stranger can get its id.
  std::optional<int> status() const {
    siginfo_t child{};
    if (waitid(P_PID, id_, &child, WEXITED | WNOHANG | WNOWAIT) != 0 || child.si_pid == 0)
      return std::nullopt;
    return child.si_code == CLD_EXITED ? child.si_status : killed_by_signal + child.si_status;
  }

 private:
  // The group's id is given to no stranger while it has any.
  bool has_peers() const {
    while (waitpid(-id_, nullptr, WNOHANG) > 0) continue;
    return kill(-id_, 0) == 0;
  }

  Warden warden_;
  pid_t id_;
};

// A quorum's primary that is cut off, or whose relay is dead, is not told that it was replaced. But it then gets no fresh read.
class Witness {
 public:
  explicit Witness(std::function<bool()> is_stopping) : is_stopping_(std::move(is_stopping)) {}

  // For Options::interrupted.
  bool gives_up() const {
    const Time asked_at = asked_at_;
    return asked_at != Time() && (steady_now() - asked_at > proof_patience || is_stopping_());
  }

  bool sees_quorum(Database& database) {
    const bool is_onlooker = Database::State::engine_behind(database).handle().files().lookout() != nullptr;
    if (steady_now() < proven_until_ || is_onlooker || !database.role().by_quorum) return true;
    asked_at_ = steady_now();
    const std::optional<Error> error = caught([&] { (void)database.snapshot(Freshness::latest()); },
                                              Errc::busy, Errc::interrupted, Errc::io, Errc::incompatible);
    asked_at_ = Time();
    if (!error) proven_until_ = steady_now() + proof_gap;
    is_handle_dead_ = error && error->code() == Errc::incompatible;
    return !error;
  }
  bool is_handle_dead() const {
    return is_handle_dead_;
  }  // its files were replaced, and it keeps the relay out

 private:
  std::function<bool()> is_stopping_;
  std::atomic<Time> asked_at_{};
  Time proven_until_{};
  bool is_handle_dead_ = false;
};

// The program's status. None once it is stopping, or the path no longer leads to the handle's database.
std::optional<int> run_on(const std::filesystem::path& path, Database database, Witness& witness,
                          std::vector<std::string>& words, const std::function<bool()>& is_stopping) {
  const Handle& handle = Database::State::engine_behind(database).handle();
  const auto is_current = [&] {
    bool is_there = false;
    return !witness.is_handle_dead() && succeeds([&] {
      refuse_if_overwritten(handle.log().region());
      is_there = is_name_of(platform::resolve_path(path.string()), handle.files().main()) == true;
    }) && is_there;
  };
  const auto leads = [&] {
    return is_current() && database.wait_until_primary({}) && witness.sees_quorum(database);
  };
  // A primary that waits for a second voter holds its writers, but has not been replaced.
  const auto holds = [&] {
    const WriteGate gate(Database::State::engine_behind(database).handle().log());
    return is_current() && gate.is_held() && witness.sees_quorum(database);
  };
  while (!is_stopping() && is_current()) {
    if (!database.wait_until_primary(election_grace / 10) || !leads()) continue;
    const Program program(words);
    for (Time led_at = steady_now(); steady_now() - led_at < election_grace && !is_stopping();) {
      if (const std::optional<int> status = program.status(); status && leads()) return status;
      if (leads() || holds()) {
        led_at = steady_now();
      } else if (program.status()) {
        break;  // as a program does that is told not_primary
      }
      std::this_thread::sleep_for(look_gap);
    }
  }
  return std::nullopt;
}

Database open_within(Time patience, const std::filesystem::path& path, const Options& options) {
  for (const Time deadline = steady_now() + patience;; std::this_thread::sleep_for(election_grace / 10)) {
    try {
      return Database::open(path, options);
    } catch (const Error&) {
      if (steady_now() >= deadline) throw;
    }
  }
}

}  // namespace

int run_while_primary(const std::filesystem::path& path, std::vector<std::string> words,
                      const std::function<bool()>& is_stopping) {
  std::signal(SIGCHLD, SIG_DFL);  // or the kernel would reap it
  for (bool is_first = true;; is_first = false) {
    const auto awaits_copy = [&] {
      if (is_first)
        return !has_database_at(path) && std::filesystem::exists(StateDirectory(path).directory());
      return !std::filesystem::exists(path) || !has_database_at(path);
    };
    while (awaits_copy() && !is_stopping()) std::this_thread::sleep_for(look_gap);
    if (is_stopping()) return 0;
    Witness witness(is_stopping);
    Options options{.read_only = true, .local_reads = true};
    options.interrupted = [&] { return witness.gives_up(); };
    Database database = open_within(is_first ? Time() : copy_patience, path, options);
    if (const auto status = run_on(path, std::move(database), witness, words, is_stopping)) return *status;
    std::this_thread::sleep_for(look_gap);
  }
}

}  // namespace wharf::cluster
