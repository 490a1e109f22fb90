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

// One is killed while its zeros are on their way past the page cache.
void late_zeros(Plan& plan) {
  sleeping_zeroer(plan);
  plan.unusual_one_in = 1;
  plan.choices = {"segments.far_ahead"};
  plan.script.assign(3,
                     {.step = "segments.fills_directly", .fault = Fault::kill, .one_in = 2, .delay_max = 4});
}

// The disk is full for a moment, and one who sets out to trim a segment for that sleeps until it is in use again.
void late_trim(Plan& plan) {
  sleeping_zeroer(plan);
  open_generations_often(plan);
  plan.script = {{.step = "commit.before_order", .fault = Fault::fill_disk, .one_in = 10},
                 {.step = "pool.chose_block_to_trim", .fault = Fault::pause},
                 {.step = "log.before_new_generation", .fault = Fault::wake, .one_in = 12}};
}

}  // namespace

Scenarios zeroing_scenarios() {
  return {{"sleeping-zeroer", sleeping_zeroer}, {"late-zeros", late_zeros}, {"late-trim", late_trim}};
}

}  // namespace wharf::sim
