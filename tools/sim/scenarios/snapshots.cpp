// Snapshots, and the versions that are stored for them.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// Small changes to groups of many pages, so that runs pile up, while snapshots of all ages come and go.
void layered_versions(Plan& plan) {
  cast(plan, {3, 1, 150}, {{update, 8}, {hold_snapshot, 3}, {checkpoint, 4}, {read, 1}});
  plan.options.geometry.segment_bytes = 64 << 10;
  plan.options.log_bytes_max = 1 << 20;
  plan.keys = 120;
  plan.value_bytes_max = 60;
  plan.operations_max = 6;
  plan.unusual_one_in = 1;
  plan.choices = {"sweep.lets_runs_grow"};
  plan.script = {{.step = "read.mid_copy", .fault = Fault::pause, .one_in = 20},
                 {.step = "checkpoint.before_write", .fault = Fault::kill, .one_in = 40}};
}

// The same, and a checkpoint's reads are often wrong, or fail, also when it tries again.
void misreading_disk(Plan& plan) {
  layered_versions(plan);
  plan.misread_one_in = 3;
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
      {"layered-versions", layered_versions},
      {"misreading-disk", misreading_disk},
      {"expiry-during-checkpoint", expiry_during_checkpoint},
  };
}

}  // namespace wharf::sim
