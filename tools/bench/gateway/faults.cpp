#include "gateway/faults.h"

namespace bench::gateway {
namespace {

constexpr uint64_t stop_period_ns = 200 * millisecond_ns;
constexpr uint64_t kill_period_ns = second_ns;
constexpr uint64_t short_stop_ns = 50 * millisecond_ns;
constexpr uint64_t long_stop_ns = 5 * second_ns;
constexpr uint64_t long_stop_one_in = 20;

}  // namespace

Faults::Faults(Run& run, uint64_t begin_ns)
    : run_(run),
      random_(stream_for(run.board().settings.seed)),
      next_stop_ns_(begin_ns + stop_period_ns / 2),
      next_kill_ns_(begin_ns + kill_period_ns / 2) {}

void Faults::tick(uint64_t time_ns) {
  while (!resumptions_.empty() && resumptions_.begin()->first <= time_ns) {
    run_.resume(resumptions_.begin()->second);
    resumptions_.erase(resumptions_.begin());
  }
  if (time_ns >= next_stop_ns_) {
    next_stop_ns_ += stop_period_ns;
    const bool is_long = draw_below(random_, long_stop_one_in) == 0;
    if (const auto worker = pick_running_worker()) {
      run_.stop(*worker, is_long ? "long-stop" : "stop");
      resumptions_.emplace(time_ns + (is_long ? long_stop_ns : short_stop_ns), *worker);
    }
  }
  if (time_ns >= next_kill_ns_) {
    next_kill_ns_ += kill_period_ns;
    if (const auto worker = pick_running_worker()) run_.kill(*worker);
  }
}

void Faults::resume_all() {
  for (const auto& [time_ns, worker] : std::exchange(resumptions_, {})) run_.resume(worker);
}

std::optional<size_t> Faults::pick_running_worker() {
  const Board& board = run_.board();
  std::vector<size_t> running;
  for (size_t member = 0; member < board.roles.size(); ++member) {
    if (board.roles[member] <= Role::report && !board.slots[member].absences.ongoing())
      running.push_back(member);
  }
  if (running.empty()) return std::nullopt;
  return running[draw_below(random_, running.size())];
}

}  // namespace bench::gateway
