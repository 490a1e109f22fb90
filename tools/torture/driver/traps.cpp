#include "driver/traps.h"

#include <csignal>
#include <vector>

#include "driver/recorder.h"

namespace torture {

void Traps::arm(wharf::test::Random& random, int signal) {
  // A sleeper is most dangerous between a check and the write that rests on it.
  const std::string_view wanted = random.one_in(3) ? ".before_" : "";
  std::vector<Step*> unarmed;
  for (Step& step : steps_) {
    if (!step.named || step.signal != 0) continue;
    if (std::string_view(step.name.data()).find(wanted) != std::string_view::npos) unarmed.push_back(&step);
  }
  if (!unarmed.empty()) unarmed[random.below(unarmed.size())]->signal = signal;
}

void Traps::on_step(uint32_t process, std::string_view name) {
  const size_t index = find_or_add(name);
  if (steps_[index].signal == 0) return;
  const int signal = steps_[index].signal.exchange(0);
  if (signal == 0) return;
  victims_[process].step = index;
  victims_[process].time = now();
  raise(signal);
}

Traps::Hit Traps::take_hit(uint32_t process) {
  const Nanos time = victims_[process].time.exchange(0);
  if (time == 0) return {};
  return {steps_[victims_[process].step].name.data(), time};
}

// A process killed between claiming an entry and naming it leaves the naming to the next.
size_t Traps::find_or_add(std::string_view name) {
  const size_t hash = std::hash<std::string_view>{}(name);
  for (size_t index = hash % steps_max;; index = (index + 1) % steps_max) {
    Step& step = steps_[index];
    size_t found = step.hash;
    if (found == 0 && step.hash.compare_exchange_strong(found, hash)) found = hash;
    if (found != hash) continue;
    if (!step.named) {
      name.copy(step.name.data(), step.name.size() - 1);
      step.named = true;
    }
    return index;
  }
}

}  // namespace torture
