// Operations.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

void backup_during_load(Plan& plan) {
  cast(plan, {2, 1, 30}, {{bulk_load, 1}, {back_up, 3}, {restore, 1}});
  plan.keys = 30;
  plan.script = {{.step = "txn.bulk_synced", .fault = Fault::pause},
                 {.step = "backup.before_end", .fault = Fault::wake}};
}

void failed_restore(Plan& plan) {
  cast(plan, {1, 1, 20}, {{update, 1}, {back_up, 2}, {restore, 1}});
  plan.script = {{.step = "restore.keeps_pages", .fault = Fault::drop_cache}};
}

void crashed_standby(Plan& plan) {
  cast(plan, {2, 1, 30}, {{update, 1}, {back_up, 1}, {restore, 2}, {write_standby, 2}});
  plan.script = {
      {.step = "close.last", .fault = Fault::kill},
      {.step = "pending_file.before_rename", .fault = Fault::cut_power, .one_in = 2, .delay_max = 300}};
}

// The standby's closer dies before it syncs its mark, and the next restore gets as far as its rename.
void restore_after_dead_closer(Plan& plan) {
  cast(plan, {1, 1, 30}, {{update, 1}, {back_up, 1}, {restore, 3}, {write_standby, 2}});
  plan.script = {{.step = "close.before_mark", .fault = Fault::kill, .delay_min = 3, .delay_max = 6},
                 {.step = "pending_file.before_rename", .fault = Fault::cut_power}};
}

void cut_after_upgrade(Plan& plan) {
  cast(plan, {2, 1, 10}, {{visit_old_database, 1}});
  plan.script = {{.step = "upgrade.renamed", .fault = Fault::cut_power, .delay_max = 30}};
}

// One opener has removed the old log, and not yet synced that, when another finds it gone.
void two_finish_upgrade(Plan& plan) {
  cast(plan, {3, 1, 20}, {{visit_old_database, 1}});
  plan.script = {{.step = "upgrade.removes_log", .fault = Fault::kill},
                 {.step = "upgrade.finds_leftovers", .fault = Fault::pause},
                 {.step = "upgrade.removes_log", .fault = Fault::pause, .delay_min = 2, .delay_max = 4},
                 {.step = "open.tries", .fault = Fault::cut_power}};
}

void abandoned_commit(Plan& plan) {
  cast(plan, {2, 1, 40}, {{update, 1}, {wait_for_change, 3}});
  plan.script = {{.step = "flush.before_write", .fault = Fault::kill, .one_in = 2}};
}

// Long keys fill a table under its watchers, so branches split often. The log is not reset, or they would go by stamps.
void watched_splits(Plan& plan) {
  cast(plan, {6, 1, 200}, {{blind_write, 12}, {wait_for_change, 1}});
  plan.threads_max = 3;
  plan.options.geometry.index_buckets = 1024;
  plan.options.geometry.checkpoint_bytes = 1 << 20;
  plan.options.log_bytes_max = 16 << 20;
  plan.keys = 200;
  plan.key_bytes_max = 64;
  plan.value_bytes_max = 150;
  plan.operations_max = 4;
}

void shrinking(Plan& plan) {
  cast(plan, {2, 1, 40}, {{update, 2}, {bulk_load, 3}, {change_tables, 2}, {compact, 4}, {checkpoint, 1}});
  plan.keys = 40;
  plan.value_bytes_max = 400;
}

void commit_across_compaction(Plan& plan) {
  cast(plan, {2, 1, 100}, {{begin_and_commit, 10}, {compact, 1}});
  plan.options.geometry.index_buckets = 1024;  // with few, every leaf looks changed
  plan.options.geometry.checkpoint_bytes = 1 << 20;
  plan.options.log_bytes_max = 16 << 20;
  plan.keys = 24;
  plan.value_bytes_max = 100;
  plan.huge_value_one_in = 8;
  plan.operations_max = 6;
  plan.script = {{.step = "compact.planned", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::pause},
                 {.step = "commit.after_order", .fault = Fault::wake, .one_in = 24}};
}

// One compaction after another is paused with the checkpoint turn, in a step that may take long.
void sleeping_compactions(Plan& plan) {
  cast(plan, {5, 1, 60}, {{update, 1}, {compact, 4}});
  plan.script = {{.step = "compact.published"}};
  plan.script.resize(9, {.step = "checkpoint.before_reset", .fault = Fault::pause});
}

void checkpoint_across_compaction(Plan& plan) {
  shrinking(plan);
  plan.script = {{.step = "checkpoint.before_write", .fault = Fault::pause, .one_in = 3},
                 {.step = "compact.gave_up_tail"},
                 {.step = "compact.published", .fault = Fault::wake, .one_in = 2}};
}

// The others have to grow the file over all that the compaction was about to give back.
void growth_while_paused_at(Plan& plan, std::string_view step) {
  cast(plan, {2, 1, 60}, {{update, 2}, {bulk_load, 6}, {change_tables, 2}, {compact, 1}, {checkpoint, 4}});
  plan.keys = 60;
  plan.value_bytes_max = 1500;
  plan.script = {{.step = step, .fault = Fault::pause, .one_in = 2},
                 {.step = "checkpoint_step.ordered", .fault = Fault::wake, .one_in = 24}};
}

void late_announcement(Plan& plan) {
  growth_while_paused_at(plan, "compact.before_announce");
}

void late_punch(Plan& plan) {
  growth_while_paused_at(plan, "compact.before_punch");
}

// What a compaction has given up, or was about to, must not be counted on when the disk fills.
void disk_fills_after(Plan& plan, std::string_view step) {
  cast(plan, {3, 1, 50}, {{update, 6}, {bulk_load, 5}, {change_tables, 2}, {compact, 1}, {checkpoint, 3}});
  plan.keys = 60;
  plan.value_bytes_max = 1500;
  plan.script = {{.step = step, .fault = Fault::kill, .delay_max = 12},
                 {.step = "commit.after_order", .fault = Fault::fill_disk, .one_in = 12}};
}

void full_after_drop(Plan& plan) {
  disk_fills_after(plan, "compact.dropped_groups");
}

void full_after_punch(Plan& plan) {
  disk_fills_after(plan, "compact.before_punch");
}

void compaction_on_full_disk(Plan& plan) {
  shrinking(plan);
  plan.script = {{.step = "compact.reserved_tail", .fault = Fault::fill_disk, .delay_max = 20'000}};
}

// Loads die with pages that they have reserved and not written, and then the disk is mostly full.
void gaps_on_full_disk(Plan& plan) {
  cast(plan, {3, 1, 80}, {{update, 8}, {bulk_load, 5}, {change_tables, 2}, {compact, 1}, {checkpoint, 3}});
  plan.keys = 120;
  plan.value_bytes_max = 3000;
  plan.script.assign(3, {.step = "txn.wrote_layer_chunk", .fault = Fault::kill, .one_in = 6});
  plan.script.insert(plan.script.end(), 200, {.step = "commit.after_order", .fault = Fault::fill_disk});
}

// Only one who is alone truncates, so the others must come and go.
void growth_during_compaction(Plan& plan) {
  shrinking(plan);
  plan.actions[reopen] = 4;
  plan.script = {{.step = "compact.before_truncate", .fault = Fault::pause},
                 {.step = "checkpoint.waits_for_truncate", .fault = Fault::wake, .one_in = 8}};
}

// Only the watcher is awake.
void watched_sleeper(Plan& plan) {
  cast(plan, {2, 1, 60}, {{update, 1}, {wait_for_change, 3}});
  plan.script = {{.step = "commit.after_order", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::wake}};
}

}  // namespace

Scenarios operations_scenarios() {
  return {
      {"watched-sleeper", watched_sleeper},
      {"backup-during-load", backup_during_load},
      {"failed-restore", failed_restore},
      {"crashed-standby", crashed_standby},
      {"restore-after-dead-closer", restore_after_dead_closer},
      {"cut-after-upgrade", cut_after_upgrade},
      {"two-finish-upgrade", two_finish_upgrade},
      {"abandoned-commit", abandoned_commit},
      {"watched-splits", watched_splits},
      {"commit-across-compaction", commit_across_compaction},
      {"sleeping-compactions", sleeping_compactions},
      {"checkpoint-across-compaction", checkpoint_across_compaction},
      {"late-announcement", late_announcement},
      {"full-after-drop", full_after_drop},
      {"full-after-punch", full_after_punch},
      {"compaction-on-full-disk", compaction_on_full_disk},
      {"gaps-on-full-disk", gaps_on_full_disk},
      {"late-punch", late_punch},
      {"growth-during-compaction", growth_during_compaction},
  };
}

}  // namespace wharf::sim
