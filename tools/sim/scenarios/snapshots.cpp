// Snapshots.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// A checkpointer stops part-way through a page that a snapshot needs, while the slices go round.
void half_written_page(Plan& plan) {
  cast(plan, {3, 1, 120}, {{blind_write, 3}, {hold_snapshot, 8}, {checkpoint, 1}});
  plan.options.geometry.page_bytes = 2048;
  plan.options.geometry.segment_bytes = 64 << 10;
  plan.options.log_bytes_max = 512 << 10;
  plan.keys = 24;
  plan.value_bytes_max = 400;
  plan.split_one_in = 1;
  plan.unusual_one_in = 2;
  plan.choices = {"sweep.small_piece"};
  plan.script = {
      {.step = "checkpoint.before_write", .fault = Fault::pause, .one_in = 3, .delay_min = 3, .delay_max = 5},
      {.step = "checkpoint.before_write", .fault = Fault::kill, .one_in = 3, .delay_min = 3, .delay_max = 5}};
}

// A checkpoint begins while a reader works out why it could not read a page.
void expiry_during_checkpoint(Plan& plan) {
  cast(plan, {2, 1, 150}, {{blind_write, 3}, {hold_snapshot, 4}, {checkpoint, 2}});
  plan.options.retained_bytes_max = 1;
  plan.script = {{.step = "read.mid_copy", .fault = Fault::pause, .one_in = 3},
                 {.step = "checkpoint.before_reset", .fault = Fault::wake}};
}

}  // namespace

Scenarios snapshots_scenarios() {
  return {
      {"half-written-page", half_written_page},
      {"expiry-during-checkpoint", expiry_during_checkpoint},
  };
}

}  // namespace wharf::sim
