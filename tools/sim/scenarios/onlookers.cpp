// Readers without write access, who follow the files.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// They hold snapshots of all ages beside frequent checkpoints, and sleep just before they lock one.
void onlookers(Plan& plan) {
  cast(plan, {4, 1, 300}, {{update, 8}, {hold_snapshot, 6}, {checkpoint, 3}, {read, 1}, {reopen, 1}});
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
  plan.keys = 60;
  plan.value_bytes_max = 60;
  plan.operations_max = 4;
  plan.unusual_one_in = 1;
  plan.choices = {"sweep.lets_runs_grow", "snapshot.few_berths"};
  plan.script = {{.step = "onlooker.before_lock", .fault = Fault::stall_thread, .one_in = 3},
                 {.step = "read.mid_copy", .fault = Fault::stall_thread, .one_in = 20}};
}

// They watch keys, and so hold positions that the log has already passed.
void watching_onlookers(Plan& plan) {
  onlookers(plan);
  plan.keys = 6;
  plan.actions.set({{update, 8}, {checkpoint, 3}, {wait_for_change, 6}, {hold_snapshot, 3}, {reopen, 1}});
  plan.script = {{.step = "onlooker.holds_late", .fault = Fault::stall_thread, .one_in = 2}};
}

// They sleep in the middle of a look, while sessions end and others begin.
void sleeping_onlookers(Plan& plan) {
  cast(plan, {2, 3, 120},
       {{update, 4}, {hold_snapshot, 2}, {read, 1}, {reopen, 2}, {back_up, 1}, {restore, 1}});
  plan.read_only_one_in = 3;
  plan.barred_one_in = 1;
  plan.threads_max = 2;
  open_generations_often(plan);
  plan.script = {{.step = "onlooker.has_header", .fault = Fault::pause, .one_in = 3, .delay_max = 40},
                 {.step = "close.before_mark", .fault = Fault::stall_thread, .delay_max = 40},
                 {.step = "onlooker.has_survey", .fault = Fault::pause, .one_in = 3, .delay_max = 40}};
}

// They meet records whose flusher has died, and which the disk may fail to store.
void onlookers_at_the_tail(Plan& plan) {
  cast(plan, {3, 8, 30}, {{update, 4}, {update_deferred, 2}, {read, 2}, {reopen, 1}}, Ending::cut_power);
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
  plan.script = {{.step = "flush.before_sync", .fault = Fault::pause, .one_in = 3},
                 {.step = "onlooker.syncs_tail"},
                 {.step = "onlooker.has_header", .fault = Fault::cut_power},
                 {.step = "flush.before_note", .fault = Fault::pause, .one_in = 3},
                 {.step = "flush.before_sync", .fault = Fault::kill, .one_in = 3},
                 {.step = "onlooker.syncs_tail", .fault = Fault::fail_write_back}};
}

// They ask about tickets whose flusher sleeps before the session knows of its flush, or before the note says so.
void onlookers_ahead_of_session(Plan& plan) {
  cast(plan, {4, 8, 60}, {{update_deferred, 1}, {read, 6}}, Ending::cut_power);
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
  for (int round = 0; round < 4; ++round) {
    for (const char* step : {"flush.before_publish", "flush.before_sync", "flush.before_published_note"})
      plan.script.push_back({.step = step, .fault = Fault::pause, .one_in = 2});
  }
}

// A writer dies between the two copies of a flush, one of them looks, and the only copy then rots.
void onlooker_beside_one_copy(Plan& plan) {
  onlookers_at_the_tail(plan);
  plan.processes = 2;
  plan.rot_one_in = 20;
  plan.script = {{.step = "flush.before_second_copy", .fault = Fault::kill, .one_in = 3},
                 {.step = "onlooker.syncs_tail"},
                 {.step = "open.recovering", .fault = Fault::cut_power}};
}

// One sleeps with a record in its hands that is then evicted, and wakes to the note of the next session.
void onlooker_with_lost_record(Plan& plan) {
  onlookers_at_the_tail(plan);
  plan.processes = 2;
  plan.script = {{.step = "flush.before_sync", .fault = Fault::pause, .one_in = 3},
                 {.step = "onlooker.waits_for_flush", .fault = Fault::kill_another},
                 {.step = "onlooker.waits_for_flush", .fault = Fault::pause},
                 {.step = "open.first", .fault = Fault::drop_cache},
                 {.step = "commit.after_order", .fault = Fault::wake}};
}

// A mark whose sync failed is evicted after one of them has read it, and before another does.
void onlookers_after_failed_close(Plan& plan) {
  cast(plan, {3, 12, 8}, {{update, 1}, {read, 4}, {reopen, 1}});
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
  plan.script = {{.step = "close.before_mark", .fault = Fault::fail_sync},
                 {.step = "onlooker.starts_at_mark"},
                 {.step = "onlooker.before_lock", .fault = Fault::drop_cache},
                 {.step = "open.before_in_use_mark", .fault = Fault::fail_sync},
                 {.step = "onlooker.has_survey"},
                 {.step = "onlooker.before_lock", .fault = Fault::drop_cache, .one_in = 3}};
}

// One opens a closed file whose session is about to commit again, in the same generation.
void onlooker_before_second_mark(Plan& plan) {
  cast(plan, {2, 1, 100}, {{update, 1}, {reopen, 2}});
  plan.read_only_one_in = 3;
  plan.barred_one_in = 1;
  plan.script = {{.step = "close.before_mark", .fault = Fault::stall_thread},
                 {.step = "open.before_in_use_mark", .fault = Fault::stall_thread}};
}

// A newcomer sleeps between seeing a voucher and vouching, while the last member dies with a commit that is only ordered.
void onlooker_beside_newcomer(Plan& plan) {
  cast(plan, {2, 6, 30}, {{update, 2}, {update_deferred, 1}, {reopen, 1}});
  plan.read_only_one_in = 3;
  plan.barred_one_in = 1;
  plan.script = {{.step = "open.joining", .fault = Fault::pause},
                 {.step = "commit.after_order", .fault = Fault::kill},
                 {.step = "onlooker.before_lock"},
                 {.step = "onlooker.before_lock"},
                 {.step = "onlooker.before_lock", .fault = Fault::wake, .one_in = 2}};
}

// A session begins with a compaction, whose first checkpoint step has looked for snapshots while the file still counts as closed.
// One then takes a snapshot, and sleeps with it.
void onlooker_beside_first_step(Plan& plan) {
  cast(plan, {2, 3, 60}, {{update, 2}, {compact, 2}, {reopen, 2}});
  plan.read_only_one_in = 6;
  plan.barred_one_in = 1;
  plan.script = {{.step = "onlooker.before_lock", .fault = Fault::pause},
                 {.step = "open.recovered"},
                 {.step = "sweep.rewrites", .fault = Fault::pause},
                 {.step = "read.mid_copy", .fault = Fault::pause}};
}

void inspecting_onlookers(Plan& plan) {
  cast(plan, {3, 4, 30}, {{update, 1}, {inspect, 1}});
  plan.read_only_one_in = 2;
  plan.barred_one_in = 1;
}

}  // namespace

Scenarios onlookers_scenarios() {
  return {{"inspecting-onlookers", inspecting_onlookers},
          {"onlookers", onlookers},
          {"watching-onlookers", watching_onlookers},
          {"sleeping-onlookers", sleeping_onlookers},
          {"onlookers-ahead-of-session", onlookers_ahead_of_session},
          {"onlookers-at-the-tail", onlookers_at_the_tail},
          {"onlooker-beside-one-copy", onlooker_beside_one_copy},
          {"onlooker-with-lost-record", onlooker_with_lost_record},
          {"onlookers-after-failed-close", onlookers_after_failed_close},
          {"onlooker-beside-newcomer", onlooker_beside_newcomer},
          {"onlooker-beside-first-piece", onlooker_beside_first_step},
          {"onlooker-before-second-mark", onlooker_before_second_mark}};
}

}  // namespace wharf::sim
