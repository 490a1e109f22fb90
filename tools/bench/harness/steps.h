#pragma once

#include <functional>
#include <string_view>

namespace bench {

// Calls `handler` at each of the engine's named steps, in this process and those forked from it. This is
// the one function in which wharf-bench, where it throws, differs from wharf-bench-instrumented.
void on_engine_step(const std::function<void(std::string_view step)>& handler);

}  // namespace bench
