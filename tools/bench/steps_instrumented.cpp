#include "harness/steps.h"
#include "platform/instrumented/hooks.h"

void bench::on_engine_step(const std::function<void(std::string_view)>& handler) {
  wharf::instrumented::on_step(handler);
}
