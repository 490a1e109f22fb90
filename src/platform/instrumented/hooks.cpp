#include "platform/instrumented/hooks.h"

#include <atomic>
#include <cstdlib>

#include "platform/process.h"

namespace wharf {
namespace {

// None is ever destroyed, since a background thread may still be in it.
struct StepHandler {
  std::function<void(std::string_view)> call;
  const StepHandler* earlier;
};

// Tests change these while background threads run. Those only load them, which gives them no order among
// themselves that would hide a race from ThreadSanitizer.
std::atomic<const StepHandler*> step_handler;
std::atomic<const char*> constant_choice;
std::atomic<uint32_t> unusual_one_in;

std::atomic<bool> shakes = std::getenv("WHARF_SHAKE") != nullptr;  // see scripts/shake

// At one step in 32, for up to 0.3 ms, and seldom for up to 8.
void sleep_at_random() {
  const uint64_t now = platform::now();
  const uint64_t draw = now * 0x9E3779B97F4A7C15 >> 32;
  if (draw % 32 != 0) return;
  platform::sleep_for(static_cast<platform::Nanos>((draw >> 12) % (draw % 4096 == 0 ? 8000 : 300)) *
                      platform::microsecond);
}

}  // namespace

void instrumented::on_step(std::function<void(std::string_view)> handler) {
  step_handler = new StepHandler{std::move(handler), step_handler};
}

void instrumented::always_choose(const char* choice) {
  constant_choice = choice;
}

void instrumented::take_unusual_paths(uint32_t one_in) {
  unusual_one_in = one_in;
}

void instrumented::stop_shaking() {
  shakes = false;
}

void reached(const char* step) {
  if (shakes.load(std::memory_order_relaxed)) sleep_at_random();
  const StepHandler* handler = step_handler.load(std::memory_order_acquire);
  if (handler != nullptr && handler->call) handler->call(step);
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
