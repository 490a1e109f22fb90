// Creating, opening and closing.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

void cut_after_creation(Plan& plan) {
  cast(plan, {1, 3, 2}, {{read, 1}}, Ending::cut_power);
  plan.read_only_one_in = 1;
}

void dead_creator(Plan& plan) {
  cut_after_creation(plan);
  plan.script = {{.step = "open.creating", .fault = Fault::kill, .delay_max = 16}};
}

void racing_creators(Plan& plan) {
  cast(plan, {5, 1, 10}, {{read, 1}});
  plan.sync_time = 10 * microsecond;
  plan.faults.set({{Fault::stall_thread, 1}});
  plan.fault_steps = 4;
  plan.faults_max = 16;
}

void failed_close(Plan& plan) {
  cast(plan, {1, 6, 5}, {{update, 1}, {read, 1}, {reopen, 2}}, Ending::cut_power);
  plan.script = {{.step = "close.before_mark", .fault = Fault::fail_sync}};
}

// The second closer begins a generation and checkpoints it, and the first one's mark does not cover that.
void two_closers(Plan& plan) {
  cast(plan, {2, 3, 8}, {{update, 1}}, Ending::close_and_keep_main_file);
  open_generations_often(plan);
  plan.script = {{.step = "close.left", .fault = Fault::pause},
                 {.step = "close.before_mark", .fault = Fault::wake},
                 {.step = "close.before_mark"}};
}

// A process joins a closer, and begins a generation. Nobody lives to mark the file again.
void generation_after_close(Plan& plan) {
  cast(plan, {3, 1, 60}, {{update, 1}, {read, 3}, {reopen, 8}});
  plan.script = {{.step = "open.before_in_use_mark", .fault = Fault::kill_all},
                 {.step = "close.before_mark", .fault = Fault::stall_thread, .delay_min = 5, .delay_max = 6},
                 {.step = "open.before_in_use_mark", .fault = Fault::pause},
                 {.step = "read.mid_copy", .fault = Fault::kill_all}};
}

// The next session starts beyond a checkpoint whose page only the page cache holds.
void dead_second_closer(Plan& plan) {
  two_closers(plan);
  plan.endings.set({{Ending::close, 1}});
  plan.script = {{.step = "close.left", .fault = Fault::pause},
                 {.step = "close.before_mark", .fault = Fault::wake, .delay_min = 7, .delay_max = 8},
                 {.step = "checkpoint.before_write", .fault = Fault::kill, .delay_min = 3, .delay_max = 4},
                 {.step = "open.before_in_use_mark", .fault = Fault::cut_power}};
}

// A closer sleeps before it marks the file in use for its own checkpoint, while one handle closes and the
// next commits.
void late_closing_step(Plan& plan) {
  cast(plan, {2, 1, 80}, {{update, 1}, {read, 2}, {reopen, 4}});
  plan.script = {{.step = "flush.before_publish", .fault = Fault::kill_all},
                 {.step = "close.last"},
                 {.step = "open.before_in_use_mark", .fault = Fault::pause},
                 {.step = "close.before_mark"},
                 {.step = "commit.after_order"},
                 {.step = "flush.before_publish", .fault = Fault::wake},
                 {.step = "close.last", .fault = Fault::kill_all}};
}

// A newcomer commits while a closer sleeps, and everyone dies once that has marked the file.
void commit_across_close(Plan& plan) {
  cast(plan, {2, 1, 60}, {{update, 1}, {read, 3}, {reopen, 2}});
  plan.script = {{.step = "close.before_mark", .fault = Fault::pause},
                 {.step = "flush.before_publish"},
                 {.step = "read.mid_copy", .fault = Fault::wake},
                 {.step = "close.withdrawn", .fault = Fault::kill_all}};
}

// A first opener empties the log, and the sync that should make its root durable fails.
void failed_emptying(Plan& plan) {
  cast(plan, {1, 1, 40}, {{update, 1}});
  plan.unusual_one_in = 1;
  plan.choices = {"open.without_reserve"};
  plan.script = {{.step = "flush.before_publish", .fault = Fault::kill_all, .one_in = 3},
                 {.step = "open.checkpoints_alone"},
                 {.step = "checkpoint.before_reset", .fault = Fault::fail_sync}};
}

// The same, in a sweep of several checkpoint steps. The next opener reads the root that the header then names, and the
// header is evicted. It goes on with the sweep, and dies.
void evicted_root(Plan& plan) {
  failed_emptying(plan);
  plan.choices.emplace_back("sweep.small_step");
  plan.keys = 16;
  plan.value_bytes_max = 400;
  plan.script.insert(plan.script.end(), {{.step = "open.first", .fault = Fault::drop_cache},
                                         {.step = "checkpoint.before_reset", .fault = Fault::kill_all}});
}

// A closer sleeps through a commit and two closes. If those did not leave the mark to it, its late one would
// lower the number. That fails to reach the disk; the next opener reads it, it is evicted, and everyone dies
// after a commit.
void evicted_late_mark(Plan& plan) {
  cast(plan, {2, 1, 60}, {{update, 1}, {reopen, 1}});
  plan.script = {{.step = "close.last"},
                 {.step = "checkpoint.after_reset", .fault = Fault::fail_sync},
                 {.step = "close.before_mark", .fault = Fault::pause},
                 {.step = "open.before_in_use_mark"},
                 {.step = "close.before_turn"},
                 {.step = "close.before_turn"},
                 {.step = "close.withdrawn", .fault = Fault::wake},
                 {.step = "open.first", .fault = Fault::drop_cache},
                 {.step = "commit.after_order"},
                 {.step = "commit.before_order", .fault = Fault::kill_all}};
}

// The same late closer dies. If it had hidden a higher mark, the next closer would write that one again, under
// its old receipt. That closer dies before its sync, and the power fails as the next one removes the log.
void repeated_mark(Plan& plan) {
  cast(plan, {2, 1, 120}, {{update, 1}, {read, 1}, {reopen, 4}});
  plan.script = {{.step = "close.before_mark", .fault = Fault::pause},
                 {.step = "open.before_in_use_mark"},
                 {.step = "close.before_turn"},
                 {.step = "close.before_turn"},
                 {.step = "close.withdrawn", .fault = Fault::wake},
                 {.step = "open.tries", .fault = Fault::kill_all},
                 {.step = "close.before_mark", .fault = Fault::kill, .delay_min = 5, .delay_max = 20},
                 {.step = "close.before_removal", .fault = Fault::cut_power, .delay_max = 12}};
}

// A closer sleeps with the header's turn, while another handle commits and leaves the closing to it.
void closer_turned_away(Plan& plan) {
  cast(plan, {2, 6, 4}, {{update, 2}, {reopen, 1}}, Ending::close_and_keep_main_file);
  plan.script = {{.step = "close.before_mark", .fault = Fault::pause},
                 {.step = "close.turn_taken"},
                 {.step = "close.withdrawn", .fault = Fault::wake}};
}

// The same closer sleeps just after it has taken the turn, while the other checkpoints.
void checkpoint_across_close(Plan& plan) {
  cast(plan, {2, 1, 60}, {{update, 2}, {checkpoint, 1}, {reopen, 2}});
  plan.script = {{.step = "close.before_turn", .fault = Fault::pause, .delay_min = 2, .delay_max = 8},
                 {.step = "close.turn_taken"},
                 {.step = "close.withdrawn", .fault = Fault::wake}};
}

// A closed mark fails to reach the disk, and the old one comes back while the next opener copies the header.
void header_changes_mid_read(Plan& plan) {
  cast(plan, {1, 1, 120}, {{update, 1}, {reopen, 1}});
  plan.split_one_in = 1;
  plan.script = {{.step = "close.before_mark", .fault = Fault::fail_sync},
                 {.step = "open.tries", .fault = Fault::drop_cache, .delay_min = 2, .delay_max = 22}};
}

// A closer cannot drop its locks on the main file, and whoever next removes the side files sleeps half-way.
void failed_unlock(Plan& plan) {
  cast(plan, {2, 1, 40}, {{read, 1}, {reopen, 2}});
  plan.script = {{.step = "close.withdraws", .fault = Fault::fail_call},
                 {.step = "close.before_removal", .fault = Fault::pause, .delay_max = 24},
                 {.step = "open.first", .fault = Fault::wake}};
}

void dead_first_opener(Plan& plan) {
  cast(plan, {3, 8, 6}, {{update, 1}}, Ending::cut_power);
  plan.script = {{.step = "open.first", .fault = Fault::pause},
                 {.step = "open.joining", .fault = Fault::kill_another}};
}

// A joiner sleeps while its session ends and another begins, and then stops again.
void late_joiner(Plan& plan) {
  cast(plan, {2, 1, 40}, {{read, 1}, {reopen, 2}});
  plan.script = {{.step = "open.joining", .fault = Fault::pause, .delay_max = 6},
                 {.step = "open.first"},
                 {.step = "read.mid_copy", .fault = Fault::wake},
                 {.step = "open.present", .fault = Fault::pause}};
}

// A remover sleeps while the next session begins, and everyone dies soon after it has woken.
void late_remover(Plan& plan) {
  cast(plan, {2, 4, 10}, {{update, 2}, {reopen, 1}});
  plan.script = {{.step = "close.before_removal", .fault = Fault::pause, .delay_max = 3},
                 {.step = "flush.before_publish", .fault = Fault::wake},
                 {.step = "flush.before_publish", .fault = Fault::kill_all, .one_in = 2}};
}

// The last closer sleeps before it looks at the side files, and wakes as the next session is being started.
void remover_beside_opener(Plan& plan) {
  cast(plan, {2, 4, 10}, {{update, 2}, {reopen, 1}});
  plan.script = {{.step = "close.before_mark"},
                 {.step = "close.withdrawn", .fault = Fault::pause, .delay_max = 24},
                 {.step = "open.first", .fault = Fault::wake, .delay_max = 60}};
}

void reader_on_full_disk(Plan& plan) {
  cast(plan, {3, 12, 3}, {{read, 1}, {reopen, 2}});
  plan.read_only_one_in = 1;
  plan.script = {{.step = "read.mid_copy"}, {.step = "open.first", .fault = Fault::fill_disk}};
}

// An onlooker rests on a closed mark whose sync failed. It is one because its own sync of
// that mark, as a first opener, failed too, for lack of space.
void reader_after_failed_close(Plan& plan) {
  cast(plan, {1, 8, 4}, {{update, 1}, {read, 1}, {reopen, 2}});
  plan.thin_disk = true;
  plan.read_only_one_in = 2;
  plan.script = {{.step = "close.before_mark", .fault = Fault::fail_sync},
                 {.step = "open.first", .fault = Fault::fail_sync},
                 {.step = "read.mid_copy", .fault = Fault::drop_cache}};
}

// Only a log that has outgrown its working set is trimmed. The trimmer sleeps until its segment is in use
// again.
void slow_trim(Plan& plan) {
  cast(plan, {4, 8, 60}, {{update, 1}, {update_deferred, 6}, {reopen, 1}}, Ending::kill_all);
  open_generations_often(plan);
  plan.value_bytes_max = 1500;
  plan.script = {{.step = "pool.chose_block_to_trim", .fault = Fault::pause},
                 {.step = "log.before_new_generation", .fault = Fault::wake, .one_in = 12}};
}

}  // namespace

Scenarios opening_scenarios() {
  return {
      {"cut-after-creation", cut_after_creation},
      {"dead-creator", dead_creator},
      {"racing-creators", racing_creators},
      {"failed-close", failed_close},
      {"two-closers", two_closers},
      {"generation-after-close", generation_after_close},
      {"dead-second-closer", dead_second_closer},
      {"late-closing-piece", late_closing_step},
      {"commit-across-close", commit_across_close},
      {"failed-emptying", failed_emptying},
      {"evicted-root", evicted_root},
      {"evicted-late-mark", evicted_late_mark},
      {"repeated-mark", repeated_mark},
      {"closer-turned-away", closer_turned_away},
      {"checkpoint-across-close", checkpoint_across_close},
      {"header-changes-mid-read", header_changes_mid_read},
      {"failed-unlock", failed_unlock},
      {"dead-first-opener", dead_first_opener},
      {"late-joiner", late_joiner},
      {"late-remover", late_remover},
      {"remover-beside-opener", remover_beside_opener},
      {"reader-on-full-disk", reader_on_full_disk},
      {"reader-after-failed-close", reader_after_failed_close},
      {"slow-trim", slow_trim},
  };
}

}  // namespace wharf::sim
