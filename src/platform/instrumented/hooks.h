// Control of the instrumented build, which runs real processes on the real platform.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/hooks.h"

namespace wharf::instrumented {

// Calls `handler` at every named step, on the thread that reaches it. To stop or kill the process
// exactly there, raise a signal from it. A background thread may still be in the last handler when this returns.
void on_step(std::function<void(std::string_view step)> handler);

// Makes each `sometimes` choice true once in `one_in` times; 0 is never.
void take_unusual_paths(uint32_t one_in);

// Makes one choice true every time, here and in processes forked from here. `choice` must last; null is none.
void always_choose(const char* choice);

// Ends the random sleeps of scripts/shake in this process, for a test that forbids system calls.
void stop_shaking();

}  // namespace wharf::instrumented
