// A guest runs a shell command, such as a backup: once, and again while the situation lasts.
#include <sys/wait.h>

#include <cstdio>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

class Command final : public WithGuests {
 public:
  Command(const Settings& /*settings*/, const std::string& line) : WithGuests(1) {
    if (line.empty()) throw std::runtime_error("give the command, as in 'command@0:wharf check DB'");
  }

  Json figures(const Run& run) const override {
    const Histogram times = guest_waits(run.board());
    Json figures = {{"runs", times.count()},
                    {"p50_ms", to_ms(times.quantile_ns(0.5))},
                    {"max_ms", to_ms(times.max_ns())},
                    {"output", outcome_->output.get()}};
    if (!outcome_->failure.get().empty() || times.count() == 0) {
      figures["failure"] = outcome_->failure.get().empty() ? "it did not finish" : outcome_->failure.get();
    }
    return figures;
  }

 private:
  static constexpr size_t output_bytes_max = 200;

  struct Outcome {
    FirstMessage output;
    FirstMessage failure;
  };

  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    await_begin(run);
    setenv("WHARF_BENCH_COMMAND", cue.argument.c_str(), 1);
    do {
      const uint64_t begin_ns = now_ns();
      if (begin_ns >= board.end_ns() || !run_once(board.end_ns() - begin_ns)) return;
      board.slots[member].waits.record(now_ns() - begin_ns);
    } while (now_ns() < end_ns(board));
  }

  // The limit keeps the command from outliving the run.
  bool run_once(uint64_t limit_ns) const {
    const std::string line = fmt::format(R"(timeout {:.3f} bash -o pipefail -c "$WHARF_BENCH_COMMAND" 2>&1)",
                                         to_seconds(limit_ns + millisecond_ns));
    std::FILE* pipe = popen(line.c_str(), "r");
    if (pipe == nullptr) throw std::runtime_error("cannot start a shell");
    std::string tail;
    std::array<char, 4096> buffer{};
    while (const size_t count = std::fread(buffer.data(), 1, buffer.size(), pipe)) {
      tail.append(buffer.data(), count);
      tail.erase(0, tail.size() - std::min(tail.size(), output_bytes_max));
    }
    const int status = pclose(pipe);
    outcome_->output.offer(tail);
    if (status != 0) outcome_->failure.offer(fmt::format("exit status {}: {}", WEXITSTATUS(status), tail));
    return status == 0;
  }

  Shared<Outcome> outcome_;
};

}  // namespace

Catalogue command_situations() {
  return {{"command", entry<Command>("a guest runs a shell command, at least once")}};
}

}  // namespace bench::gateway
