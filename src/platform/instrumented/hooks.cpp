#include "platform/instrumented/hooks.h"

#include <atomic>

namespace wharf {
namespace {

std::function<void(std::string_view)> step_handler;
// Tests change these while background threads run. Relaxed loads give those threads no order that would hide
// a race from ThreadSanitizer.
std::atomic<const char*> planted_bug;
std::atomic<uint32_t> unusual_one_in;

}  // namespace

void instrumented::on_step(std::function<void(std::string_view)> handler) {
  step_handler = std::move(handler);
}

void instrumented::plant(const char* bug) {
  planted_bug = bug;
}

void instrumented::take_unusual_paths(uint32_t one_in) {
  unusual_one_in = one_in;
}

void reached(const char* step) {
  if (step_handler) step_handler(step);
}

bool planted(const char* bug) {
  const char* chosen = planted_bug.load(std::memory_order_relaxed);
  return chosen != nullptr && std::string_view(chosen) == bug;
}

bool sometimes(const char* /*choice*/) {
  static std::atomic<uint64_t> draws = 1;
  const uint32_t one_in = unusual_one_in.load(std::memory_order_relaxed);
  return one_in != 0 &&
         (draws.fetch_add(1, std::memory_order_relaxed) * 0x9E3779B97F4A7C15 >> 32) % one_in == 0;
}

}  // namespace wharf
