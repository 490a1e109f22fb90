#include "handle/rota.h"

#include <algorithm>
#include <mutex>

namespace wharf {

using platform::Nanos;

std::shared_ptr<Rota> Rota::for_file(const platform::File& file) {
  return platform::shared_in_process<Rota>(file.status().identity.device,
                                           [](const std::shared_ptr<Rota>& rota) {
                                             return rota.use_count() < platform::LivenessFutexes::words_max;
                                           });
}

void Rota::add(const std::shared_ptr<Duty>& duty) {
  const std::lock_guard lock(mutex_);
  duties_.push_back(duty);
}

void Rota::remove(const std::shared_ptr<Duty>& duty) noexcept {
  {
    const std::lock_guard lock(mutex_);
    std::erase(duties_, duty);
  }
  const std::lock_guard lock(duty->mutex);
  duty->round = nullptr;
}

std::vector<std::shared_ptr<Rota::Duty>> Rota::duties() {
  const std::lock_guard lock(mutex_);
  return duties_;
}

// With nothing to linger for it leaves the timing to the Worker, which may then end its thread.
std::optional<Nanos> Rota::step() {
  const bool main_has_ended = platform::main_thread_has_ended();
  const bool has_threads = !main_has_ended || platform::program_has_threads();
  bool lingers = !main_has_ended;
  Nanos next = platform::now() + 60 * platform::second;
  for (const std::shared_ptr<Duty>& duty : duties()) {
    const std::lock_guard lock(duty->mutex);
    if (!duty->round) continue;
    const bool was_called = duty->is_called.compare_exchange(1, 0);
    if (const Nanos now = platform::now(); was_called || duty->due.load() - duty->slack <= now) {
      const Nanos pause = duty->round(was_called);
      duty->due.store(now + pause);
      duty->slack = pause / 8;
    }
    if (main_has_ended) lingers |= duty->lingers(has_threads);
    next = std::min(next, duty->due.load());
  }
  return lingers ? std::optional(std::max<Nanos>(next - platform::now(), 1)) : std::nullopt;
}

}  // namespace wharf
