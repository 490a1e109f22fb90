#include <stdexcept>

#include "harness/steps.h"

void bench::on_engine_step(const std::function<void(std::string_view)>& /*handler*/) {
  throw std::runtime_error("this engine has no named steps; run wharf-bench-instrumented instead");
}
