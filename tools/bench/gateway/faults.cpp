#include "gateway/faults.h"

#include <csignal>

namespace bench::gateway {
namespace {

constexpr uint64_t stop_period_ns = 200 * millisecond_ns;
constexpr uint64_t kill_period_ns = second_ns;
constexpr uint64_t short_stop_ns = 50 * millisecond_ns;
constexpr uint64_t long_stop_ns = 5 * second_ns;
constexpr uint64_t long_stop_one_in = 20;

}  // namespace

Faults::Faults(Run& run, uint64_t begin_ns, Others others)
    : run_(run),
      others_(std::move(others)),
      random_(stream_for(run.board().settings.seed)),
      next_stop_ns_(begin_ns + stop_period_ns / 2),
      next_kill_ns_(begin_ns + kill_period_ns / 2) {}

void Faults::tick(uint64_t time_ns) {
  while (!resumptions_.empty() && resumptions_.begin()->first <= time_ns) {
    strike(resumptions_.begin()->second, SIGCONT);
    resumptions_.erase(resumptions_.begin());
  }
  if (time_ns >= next_stop_ns_) {
    next_stop_ns_ += stop_period_ns;
    const bool is_long = draw_below(random_, long_stop_one_in) == 0;
    if (const auto victim = pick_running_victim()) {
      strike(*victim, SIGSTOP, is_long ? "long-stop" : "stop");
      resumptions_.emplace(time_ns + (is_long ? long_stop_ns : short_stop_ns), *victim);
    }
  }
  if (time_ns >= next_kill_ns_) {
    next_kill_ns_ += kill_period_ns;
    if (const auto victim = pick_running_victim(run_.board().holder())) strike(*victim, SIGKILL);
  }
}

void Faults::resume_all() {
  for (const auto& [time_ns, victim] : std::exchange(resumptions_, {})) strike(victim, SIGCONT);
}

std::optional<size_t> Faults::pick_running_victim(size_t spared) {
  const Board& board = run_.board();
  std::vector<size_t> running;
  for (size_t member = 0; member < board.roles.size(); ++member) {
    if (board.roles[member] <= Role::report && member != spared && !board.slots[member].absences.ongoing())
      running.push_back(member);
  }
  for (size_t other = board.roles.size(); other < board.roles.size() + others_.count; ++other) {
    if (std::ranges::none_of(resumptions_, [&](const auto& each) { return each.second == other; }))
      running.push_back(other);
  }
  if (running.empty()) return std::nullopt;
  return running[draw_below(random_, running.size())];
}

void Faults::strike(size_t victim, int signal, const char* mark) {
  if (const size_t members = run_.board().roles.size(); victim >= members)
    return others_.strike(victim - members, signal);
  if (signal == SIGSTOP) return run_.stop(victim, mark);
  signal == SIGCONT ? run_.resume(victim) : run_.kill(victim);
}

}  // namespace bench::gateway
