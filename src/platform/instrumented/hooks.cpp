#include "platform/instrumented/hooks.h"

#include <atomic>

namespace wharf {
namespace {

std::function<void(std::string_view)> step_handler;
// Tests change these while background threads run. Relaxed loads give those threads no order that would hide
// a race from ThreadSanitizer.
std::atomic<const char*> constant_choice;
std::atomic<uint32_t> unusual_one_in;

}  // namespace

void instrumented::on_step(std::function<void(std::string_view)> handler) {
  step_handler = std::move(handler);
}

void instrumented::always_choose(const char* choice) {
  constant_choice = choice;
}

void instrumented::take_unusual_paths(uint32_t one_in) {
  unusual_one_in = one_in;
}

void reached(const char* step) {
  if (step_handler) step_handler(step);
}

bool sometimes(const char* choice) {
  const char* constant = constant_choice.load(std::memory_order_relaxed);
  if (constant != nullptr && std::string_view(constant) == choice) return true;
  static std::atomic<uint64_t> draws = 1;
  const uint32_t one_in = unusual_one_in.load(std::memory_order_relaxed);
  return one_in != 0 &&
         (draws.fetch_add(1, std::memory_order_relaxed) * 0x9E3779B97F4A7C15 >> 32) % one_in == 0;
}

}  // namespace wharf
