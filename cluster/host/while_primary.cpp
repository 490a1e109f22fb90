#include "host/while_primary.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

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
    for (const Time deadline = steady_now() + ending_grace; !status() && steady_now() < deadline;)
      std::this_thread::sleep_for(look_gap);
    kill(-id_, SIGKILL);
    while (waitpid(id_, nullptr, 0) < 0 && errno == EINTR) continue;
  }

  // None while it runs. It is not reaped before the end, so no stranger can get its id.
  std::optional<int> status() const {
    siginfo_t child{};
    if (waitid(P_PID, id_, &child, WEXITED | WNOHANG | WNOWAIT) != 0 || child.si_pid == 0)
      return std::nullopt;
    return child.si_code == CLD_EXITED ? child.si_status : killed_by_signal + child.si_status;
  }

 private:
  pid_t id_;
};

}  // namespace

int run_while_primary(const std::filesystem::path& path, std::vector<std::string> words,
                      const std::function<bool()>& is_stopping) {
  std::signal(SIGCHLD, SIG_DFL);  // or the kernel would reap it
  while (!has_database_at(path) && std::filesystem::exists(Home(path).directory()) && !is_stopping())
    std::this_thread::sleep_for(look_gap);  // for a first copy
  if (is_stopping()) return 0;
  Database database = Database::open(path, {.read_only = true, .local_reads = true});
  while (!is_stopping()) {
    if (!database.wait_until_primary(election_grace / 10)) continue;
    const Program program(words);
    for (Time led_at = steady_now(); steady_now() - led_at < election_grace && !is_stopping();) {
      if (const std::optional<int> status = program.status(); status && database.wait_until_primary({}))
        return *status;
      if (database.wait_until_primary({})) {
        led_at = steady_now();
      } else if (program.status()) {
        break;  // as a program does that is told not_primary
      }
      std::this_thread::sleep_for(look_gap);
    }
  }
  return 0;
}

}  // namespace wharf::cluster
