#include "host/while_primary.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "api/state.h"
#include "host/glance.h"
#include "host/home.h"
#include "net/relay.h"
#include "wharf/wharf.h"

namespace wharf::cluster {
namespace {

constexpr Time look_gap = std::chrono::milliseconds(20);
constexpr Time election_grace = std::chrono::seconds(1);  // a primary may well win its own election
constexpr Time ending_grace = std::chrono::seconds(5);
constexpr int cannot_run = 127;
constexpr int killed_by_signal = 128;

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
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent)
      execvp(arguments.front(), arguments.data());
    std::fprintf(stderr, "wharf cluster: cannot run %s: %s\n", arguments.front(),
                 std::generic_category().message(errno).c_str());
    _exit(cannot_run);
  }
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  ~Program() {
    kill(-id_, SIGTERM);
    for (const Time deadline = steady_now() + ending_grace; has_members();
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
  bool has_members() const {
    while (waitpid(-id_, nullptr, WNOHANG) > 0) continue;
    return kill(-id_, 0) == 0;
  }

  pid_t id_;
};

// The program's status. None once it is stopping, or the database's name leads to another file or to none.
std::optional<int> run_on(Database database, std::vector<std::string>& words,
                          const std::function<bool()>& is_stopping) {
  const auto has_its_name = [&] {
    return Database::State::engine_behind(database).pager().files().main().has_its_name();
  };
  const auto leads = [&] { return has_its_name() && database.wait_until_primary({}); };
  while (!is_stopping() && has_its_name()) {
    if (!database.wait_until_primary(election_grace / 10) || !leads()) continue;
    const Program program(words);
    for (Time led_at = steady_now(); steady_now() - led_at < election_grace && !is_stopping();) {
      if (const std::optional<int> status = program.status(); status && leads()) return status;
      if (leads()) {
        led_at = steady_now();
      } else if (program.status()) {
        break;  // as a program does that is told not_primary
      }
      std::this_thread::sleep_for(look_gap);
    }
  }
  return std::nullopt;
}

}  // namespace

int run_while_primary(const std::filesystem::path& path, std::vector<std::string> words,
                      const std::function<bool()>& is_stopping) {
  std::signal(SIGCHLD, SIG_DFL);  // or the kernel would reap it
  for (;;) {
    while (!has_database_at(path) && std::filesystem::exists(Home(path).directory()) && !is_stopping())
      std::this_thread::sleep_for(look_gap);  // for a copy
    if (is_stopping()) return 0;
    if (const auto status =
            run_on(Database::open(path, {.read_only = true, .local_reads = true}), words, is_stopping))
      return *status;
  }
}

}  // namespace wharf::cluster
