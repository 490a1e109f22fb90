#include "platform/instrumented/hooks.h"

#include <atomic>
#include <string>

namespace wharf {
namespace {

std::function<void(std::string_view)> step_handler;
std::string planted_bug;
uint32_t unusual_one_in = 0;

}  // namespace

void instrumented::on_step(std::function<void(std::string_view)> handler) {
  step_handler = std::move(handler);
}

void instrumented::plant(std::string_view bug) {
  planted_bug = bug;
}

void instrumented::take_unusual_paths(uint32_t one_in) {
  unusual_one_in = one_in;
}

void reached(const char* step) {
  if (step_handler) step_handler(step);
}

bool planted(const char* bug) {
  return !planted_bug.empty() && planted_bug == bug;
}

bool sometimes(const char* /*choice*/) {
  static std::atomic<uint64_t> draws;
  return unusual_one_in != 0 && (++draws * 0x9E3779B97F4A7C15 >> 32) % unusual_one_in == 0;
}

}  // namespace wharf
