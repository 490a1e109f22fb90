#include "host/fallback_process.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>

#include "host/service.h"

namespace wharf::cluster {
namespace {

constexpr Time start_gap = std::chrono::milliseconds(100);
constexpr Time start_gap_max = std::chrono::seconds(10);

constexpr const char* starting = "start the spare relay";

enum Argument { database = 1, key_file, name, silence, argument_count };

using Words = std::array<std::string, argument_count>;

void close_all_but(int socket) {
  std::vector<int> numbers;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd"))
    numbers.push_back(std::stoi(entry.path().filename()));
  for (const int number : numbers) {
    if (number > STDERR_FILENO && number != socket) close(number);
  }
}

// For a thread of its own, which first gives up the relay's descriptors. A child has its parent's until it executes, so one that
// was paused there would keep a dead relay's lock and port.
pid_t spawn(Words words, int socket) {
  if (close_range(socket + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0) {
    close_range(STDERR_FILENO + 1, socket - 1, 0);
  } else if (unshare(CLONE_FILES) == 0) {  // before Linux 5.9
    close_all_but(socket);
  }
  std::array<char*, argument_count + 1> arguments{};
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  pid_t id = 0;
  int error = posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  if (error == 0) error = posix_spawn(&id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) refuse_with_errno(starting);
  return id;
}

}  // namespace

void FallbackProcess::tend(Relay& relay, Time now) try {
  if (start_) {
    if (start_->id.wait_for(Time()) != std::future_status::ready) return;
    Start done = std::move(*start_);
    start_.reset();
    id_ = done.id.get();
    relay.link_to_fallback(std::move(done.ours));
    start_at_ = now + start_gap;
  }
  if (now < start_at_) return;
  if (int status = 0; id_ && waitpid(*id_, &status, WNOHANG) != 0) {
    id_.reset();
    if (!WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL) {
      back_off(now);
      return relay.log("the spare relay has ended");
    }
  }
  const Record* record = relay.record();
  if (!id_ && record != nullptr && record->voters.size() > 1 && relay.node().status().role == Role::primary)
    start(relay.options());
  start_at_ = now + start_gap;
} catch (const std::runtime_error&) {
  back_off(now);
  throw;
}

// A pause may end one spare, so only failures in a row make it wait for long.
void FallbackProcess::back_off(Time now) {
  const bool is_in_a_row = now - std::exchange(failed_at_, now) < 2 * start_gap_max;
  rest_ = is_in_a_row ? std::clamp(2 * rest_, start_gap, start_gap_max) : start_gap;
  start_at_ = now + rest_;
}

void FallbackProcess::end() noexcept {
  if (!id_) return;
  kill(*id_, SIGKILL);
  while (waitpid(*id_, nullptr, 0) < 0 && errno == EINTR) {
  }
  id_.reset();
}

void FallbackProcess::start(const RelayOptions& options) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
    refuse_with_errno(starting);
  const Words words{fallback_program, database_, options.key_file, options.name,
                    std::to_string(options.settings.silence.count())};
  start_.emplace(
      Start{{ends[0], starting}, {ends[1], starting}, std::async(std::launch::async, spawn, words, ends[1])});
}

void run_fallback(std::span<char*> arguments, const std::function<void(const std::string&)>& log) {
  if (arguments.size() != argument_count) throw Refused("only wharf-relay starts a spare");
  // The signal would come when the thread that started it ends. The relay sends nothing before that.
  pollfd from_relay{STDIN_FILENO, POLLIN, 0};
  if (poll(&from_relay, 1, -1) < 0) refuse_with_errno("wait for the relay");
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || prctl(PR_SET_NAME, fallback_program) != 0)
    refuse_with_errno("tie the spare to its relay");
  if (poll(&from_relay, 1, 0) < 0 || (from_relay.revents & POLLHUP) != 0) return;  // it died before that
  closefrom(STDERR_FILENO + 1);  // libcurl leaves its sockets open
  const StateDirectory state_dir(arguments[database]);
  RealEngine engine(state_dir.database(), state_dir.directory(), {.is_fallback = true});
  Relay relay({.name = fallback_of(arguments[name]),
               .database = engine.database_id(),
               .page_format = page_format(),
               .key_file = arguments[key_file],
               .settings = settings_for(Time(std::stoll(arguments[silence])), true),
               .log = [&](const std::string& line) { log("the spare: " + line); }},
              engine, Descriptor(STDIN_FILENO, "reach the relay"));
  while (relay.has_its_relay()) relay.turn();
}

}  // namespace wharf::cluster
