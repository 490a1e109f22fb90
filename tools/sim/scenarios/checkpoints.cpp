// Checkpoints, and the room that they need.
#include "log/second_copy.h"
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// The disk fills once there are some pages, and stays full while they are changed and checkpointed many
// times.
void checkpoints_on_full_disk(Plan& plan) {
  cast(plan, {3, 1, 300}, {{update, 12}, {checkpoint, 3}, {hold_snapshot, 1}});
  plan.keys = 60;
  plan.value_bytes_max = 100;
  plan.operations_max = 12;
  plan.sync_time = 10 * microsecond;
  plan.script = {{.step = "checkpoint.after_reset", .one_in = 8}};
  plan.script.insert(plan.script.end(), 400, {.step = "flush.before_publish", .fault = Fault::fill_disk});
}

// The same with many snapshots, whose versions would fill every hole.
void snapshots_on_full_disk(Plan& plan) {
  checkpoints_on_full_disk(plan);
  cast(plan, {6, 1, 400}, {{blind_write, 10}, {checkpoint, 2}, {hold_snapshot, 4}});
  plan.options.geometry.page_bytes = 4096;
  plan.options.geometry.segment_bytes = 32 * 4096;
  plan.options.log_bytes_max = 2 << 20;
  plan.value_bytes_max = 1800;
  plan.script.front().one_in = 4;
}

// The same, and checkpointers sleep with the blocks that they have announced.
void sleeper_on_full_disk(Plan& plan) {
  checkpoints_on_full_disk(plan);
  plan.processes = 4;
  plan.options.geometry.page_bytes = 2048;
  plan.options.geometry.segment_bytes = 64 * 2048;
  plan.options.log_bytes_max = 2 << 20;
  plan.value_bytes_max = 600;
  for (size_t cue = 10; cue < plan.script.size(); cue += 3)
    plan.script[cue] = {.step = "checkpoint.before_write", .fault = Fault::pause};
}

// Commits retry on a disk that stays full, so the log must go round in the few segments that it has.
void log_on_full_disk(Plan& plan) {
  cast(plan, {1, 1, 400}, {{blind_write, 100}, {checkpoint, 1}});
  plan.keys = 40;
  plan.value_bytes_max = 400;
  plan.operations_max = 12;
  plan.sync_time = 10 * microsecond;
  plan.options.geometry.checkpoint_bytes = plan.options.log_bytes_max;
  plan.script = {{.step = "flush.before_publish", .one_in = 30}};
  plan.script.insert(plan.script.end(), 1000, {.step = "commit.before_order", .fault = Fault::fill_disk});
}

// The same with more rows and many short checkpoint steps, whose roots open generations from the reserve in mid-sweep.
void roots_on_full_disk(Plan& plan) {
  log_on_full_disk(plan);
  cast(plan, {1, 1, 600}, {{blind_write, 100}, {checkpoint, 1}});
  plan.keys = 2000;
  plan.value_bytes_max = 200;
  plan.operations_max = 2;
  plan.script.front().one_in = 100;
  plan.unusual_one_in = 1;
  plan.choices = {"sweep.small_step"};
}

// One process sleeps as it grows the main file, while others grow it further and checkpoint.
void late_growth(Plan& plan) {
  cast(plan, {3, 1, 100}, {{update, 4}, {checkpoint, 2}});
  plan.keys = 200;
  plan.value_bytes_max = 1000;
  plan.operations_max = 12;
  plan.script = {{.step = "room.before_allocate", .fault = Fault::pause, .one_in = 2},
                 {.step = "checkpoint.after_reset", .fault = Fault::wake, .one_in = 4}};
}

// The log is full of small commits, and each checkpointer dies after one short checkpoint step. Its root may open a
// generation from the reserve.
void roots_in_full_log(Plan& plan) {
  cast(plan, {2, 1, 1200}, {{blind_write, 1}});
  plan.options.log_bytes_max = 6 * segment_stride(plan.options.geometry.segment_bytes);
  plan.keys = 600;
  plan.value_bytes_max = 200;
  plan.operations_max = 1;
  plan.unusual_one_in = 1;
  plan.choices = {"sweep.small_step", "sweep.early_rewrite"};
  plan.script.assign(12, {.step = "checkpoint_step.ordered", .fault = Fault::kill});
  plan.script.insert(plan.script.begin(), 12, {.step = "checkpoint.before_write", .fault = Fault::kill});
}

// Rows all over a database of many groups change between two checkpoints.
void wide_sweeps(Plan& plan) {
  cast(plan, {2, 1, 120}, {{blind_write, 30}, {checkpoint, 1}});
  plan.options.log_bytes_max *= 8;
  plan.options.geometry.checkpoint_bytes = plan.options.log_bytes_max;
  plan.options.geometry.index_buckets = 256;
  plan.request_time = 10 * microsecond;
  plan.keys = 600;
  plan.value_bytes_max = 400;
  plan.operations_max = 16;
  plan.faults_max = 0;
}

// A checkpointer sleeps just before a write, and wakes once another has published in its place.
void late_write(Plan& plan) {
  cast(plan, {3, 1, 100}, {{update, 4}, {checkpoint, 2}});
  plan.script = {{.step = "checkpoint.before_write", .fault = Fault::pause},
                 {.step = "checkpoint.after_reset", .fault = Fault::wake}};
}

// Many pages share each bucket, and have long chains with snapshots among them.
void long_chains(Plan& plan) {
  cast(plan, {3, 1, 250}, {{update, 30}, {hold_snapshot, 6}, {checkpoint, 1}});
  plan.options.log_bytes_max *= 4;
  plan.options.geometry.checkpoint_bytes = plan.options.log_bytes_max;
  plan.options.geometry.index_buckets = 4;
  plan.keys = 30;
  plan.value_bytes_max = 150;
  plan.unusual_one_in = 4;
  plan.choices = {"editor.whole_page", "sweep.short_list", "sweep.small_step"};
}

// A reader has chosen its position, and sleeps before registering it until a checkpoint is under way.
void late_snapshot(Plan& plan) {
  cast(plan, {3, 1, 100}, {{update, 4}, {checkpoint, 2}, {hold_snapshot, 4}});
  plan.script = {{.step = "read.chose_position", .fault = Fault::pause},
                 {.step = "flush.before_publish"},
                 {.step = "checkpoint.before_write", .fault = Fault::wake, .one_in = 2}};
}

// The log is full, a sleeper holds blocks, and one checkpointer after another dies just before its root.
void full_log(Plan& plan) {
  cast(plan, {3, 1, 100}, {{update, 1}, {update_deferred, 1}});
  plan.keys = 60;
  plan.value_bytes_max = 1500;
  plan.operations_max = 12;
  plan.sync_time = 2 * millisecond;
  plan.script = {{.step = "checkpoint.before_write", .fault = Fault::pause},
                 {.step = "checkpoint.before_reset"},
                 {.step = "commit.log_full"}};
  plan.script.resize(12, {.step = "checkpoint.before_reset", .fault = Fault::kill});
}

// Everyone dies whenever a checkpoint begins to write, until the log is full.
void long_backlog(Plan& plan) {
  cast(plan, {2, 1, 120}, {{update, 1}});
  plan.options.log_bytes_max *= 2;
  plan.keys = 60;
  plan.value_bytes_max = 1500;
  plan.operations_max = 12;
  plan.script = {{.step = "checkpoint.before_write", .fault = Fault::kill_all}};
}

}  // namespace

Scenarios checkpoints_scenarios() {
  return {
      {"checkpoints-on-full-disk", checkpoints_on_full_disk},
      {"sleeper-on-full-disk", sleeper_on_full_disk},
      {"log-on-full-disk", log_on_full_disk},
      {"roots-on-full-disk", roots_on_full_disk},
      {"late-growth", late_growth},
      {"roots-in-full-log", roots_in_full_log},
      {"snapshots-on-full-disk", snapshots_on_full_disk},
      {"wide-sweeps", wide_sweeps},
      {"late-write", late_write},
      {"long-chains", long_chains},
      {"late-snapshot", late_snapshot},
      {"full-log", full_log},
      {"long-backlog", long_backlog},
  };
}

}  // namespace wharf::sim
