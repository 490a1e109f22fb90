// Filling the log with zeros.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// Processes sleep before they write their zeros, or before they count them, while others fill segments. Then all die.
void sleeping_zeroer(Plan& plan) {
  cast(plan, {3, 2, 120}, {{blind_write, 20}, {checkpoint, 1}}, Ending::kill_all);
  plan.keys = 60;
  plan.value_bytes_max = 600;
  plan.operations_max = 6;
  plan.script = {{.step = "segments.before_fill", .fault = Fault::pause, .one_in = 3},
                 {.step = "flush.before_publish", .fault = Fault::wake, .one_in = 10},
                 {.step = "segments.filled", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::fill_disk, .one_in = 20},
                 {.step = "pool.before_trim"},
                 {.step = "flush.before_publish", .fault = Fault::wake}};
}

}  // namespace

Scenarios zeroing_scenarios() {
  return {{"sleeping-zeroer", sleeping_zeroer}};
}

}  // namespace wharf::sim
