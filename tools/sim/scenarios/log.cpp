// The log and its recovery.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

void evicted_tail(Plan& plan) {
  cast(plan, {1, 3, 10}, {{update, 1}}, Ending::cut_power);
  plan.script = {{.step = "commit.after_order", .fault = Fault::fail_sync, .one_in = 2},
                 {.step = "flush.before_sync"},
                 {.step = "flush.before_announce", .fault = Fault::kill_all},
                 {.step = "recovery.before_rewrite", .fault = Fault::drop_cache}};
}

// Records are so alike that a sleeper's offset soon comes round again.
void sleeping_flusher(Plan& plan) {
  cast(plan, {3, 1, 120}, {{blind_write, 1}});
  plan.keys = 1;
  plan.operations_max = 1;
  plan.value_bytes_max = 8;
  open_generations_often(plan);
  plan.script = {{.step = "flush.before_announce", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::wake, .one_in = 12}};
}

// One late write spoils only one copy, so the other rots.
void sleeping_flusher_on_rot(Plan& plan) {
  sleeping_flusher(plan);
  plan.rot_one_in = 20;
}

// A flusher sleeps past its recheck until another has confirmed its records. The power fails while it writes them.
void garbled_late_flush(Plan& plan) {
  cast(plan, {2, 3, 30}, {{update, 1}}, Ending::cut_power);
  plan.garbles_in_flight = true;
  plan.script = {{.step = "flush.before_write", .fault = Fault::pause, .one_in = 3},
                 {.step = "flush.before_publish"},
                 {.step = "commit.before_order", .fault = Fault::wake},
                 {.step = "flush.before_sync", .fault = Fault::cut_power}};
}

// One late write spoils only one copy. So two flushers of the same records sleep, one before each copy, until their
// segment could be in use again.
void two_sleeping_flushers(Plan& plan) {
  cast(plan, {3, 1, 120}, {{blind_write, 4}, {checkpoint, 1}});
  open_generations_often(plan);
  plan.script = {{.step = "flush.before_second_copy", .fault = Fault::pause},
                 {.step = "flush.before_write", .fault = Fault::pause},
                 {.step = "checkpoint.after_reset"},
                 {.step = "segments.taken", .one_in = 3},
                 {.step = "flush.before_publish"},
                 {.step = "commit.before_order", .fault = Fault::wake},
                 {.step = "flush.before_publish", .fault = Fault::kill_all}};
}

// A reader sleeps on its way to an entry that is still staged, until that buffer has been filled again.
void sleeping_staging_reader(Plan& plan) {
  cast(plan, {3, 1, 120}, {{update, 1}});
  plan.script = {{.step = "commit.after_order"},
                 {.step = "read.has_root", .fault = Fault::pause, .delay_max = 12},
                 {.step = "flush.before_publish"},
                 {.step = "commit.after_order"},
                 {.step = "commit.after_order", .fault = Fault::wake}};
}

// A reader sleeps with a root through one reset, and through commits that drop its page's link from their bucket.
void reader_across_reset(Plan& plan) {
  cast(plan, {2, 1, 120}, {{blind_write, 4}, {read, 2}, {checkpoint, 1}});
  plan.keys = 24;
  plan.value_bytes_max = 200;
  plan.script = {{.step = "commit.after_order"},
                 {.step = "read.has_root", .fault = Fault::pause, .one_in = 2},
                 {.step = "checkpoint.after_reset"},
                 {.step = "commit.after_order"},
                 {.step = "flush.before_publish", .fault = Fault::wake, .one_in = 2}};
}

// Flush thread flushers come and go. One after another is paused, is killed or has its sync fail.
void troubled_flush_threads(Plan& plan) {
  cast(plan, {4, 1, 150}, {{update, 6}, {update_deferred, 1}, {reopen, 1}}, Ending::cut_power);
  plan.unusual_one_in = 2;
  plan.choices = {"flush.heavy_load", "flush.crowd", "flush.rehearses", "flush.scarce_cores",
                  "flush.slow_sync"};
  plan.script = {{.step = "flush.by_flush_thread", .fault = Fault::pause, .one_in = 3, .delay_max = 40},
                 {.step = "flush.by_flush_thread", .fault = Fault::fail_sync, .one_in = 3},
                 {.step = "flush.waking", .fault = Fault::pause},
                 {.step = "flush.starts_chains", .fault = Fault::pause, .one_in = 10},
                 {.step = "flush.leaves_crowd", .fault = Fault::pause, .one_in = 3},
                 {.step = "flush.by_flush_thread", .fault = Fault::kill, .one_in = 3, .delay_max = 40},
                 {.step = "flush.by_flush_thread", .fault = Fault::cut_power, .one_in = 6}};
}

// Writers count on each other to start their flush, and the one that they count on is paused or killed.
void troubled_company(Plan& plan) {
  cast(plan, {4, 1, 150}, {{update, 6}, {reopen, 1}}, Ending::cut_power);
  plan.unusual_one_in = 3;
  plan.choices = {"flush.io_limit"};
  plan.script = {{.step = "flush.keeps_time", .fault = Fault::pause},
                 {.step = "flush.joins_company", .fault = Fault::pause, .one_in = 3},
                 {.step = "flush.keeps_time", .fault = Fault::kill, .one_in = 3},
                 {.step = "flush.gives_way", .fault = Fault::cut_power, .one_in = 12}};
}

// The one who keeps the time is paused, and then so is one whom it expects. The rest have only each other.
void absent_company(Plan& plan) {
  cast(plan, {4, 1, 300}, {{blind_write, 1}});
  plan.sync_time = 2 * millisecond;
  plan.script = {{.step = "flush.keeps_time", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::pause},
                 {.step = "flush.before_publish"},
                 {.step = "commit.before_order", .fault = Fault::wake}};
}

void cut_after_reset(Plan& plan) {
  cast(plan, {3, 1, 100}, {{update_deferred, 4}, {checkpoint, 1}});
  open_generations_often(plan);
  plan.script = {{.step = "checkpoint.before_reset"},
                 {.step = "log.before_new_generation"},
                 {.step = "flush.before_sync", .fault = Fault::pause},
                 {.step = "flush.before_sync", .fault = Fault::cut_power}};
}

// A header that names a new horizon is not yet synced when the next segment is taken and written. The power cut garbles
// both copies of both, since an ordinary one would seldom treat the copies alike.
void garbled_after_reset(Plan& plan) {
  cut_after_reset(plan);
  plan.garbles_in_flight = true;
  plan.script = {{.step = "checkpoint.after_reset", .one_in = 2},
                 {.step = "log.before_new_generation"},
                 {.step = "flush.before_sync", .fault = Fault::pause},
                 {.step = "log.before_new_generation"},
                 {.step = "flush.before_sync", .fault = Fault::cut_power}};
}

// In these two the first flusher sleeps before it says that it syncs. So its successor does not sync between the copies,
// and has several generations in flight.
template <void (*scenario)(Plan&)>
void with_early_sleeper(Plan& plan) {
  scenario(plan);
  for (Cue& cue : plan.script) {
    if (cue.fault == Fault::pause) cue = {.step = "flush.before_second_copy", .fault = Fault::pause};
  }
}

// One copy of the log goes bad, and after a recovery the other. Many sessions end before they have committed.
void rotting_log(Plan& plan) {
  cast(plan, {2, 8, 12}, {{update, 6}, {checkpoint, 1}, {reopen, 1}, {read, 1}}, Ending::cut_power);
  plan.rot_one_in = 20;
  plan.script = {{.step = "flush.before_second_copy", .fault = Fault::kill, .one_in = 4},
                 {.step = "flush.before_publish", .fault = Fault::kill_all, .one_in = 6, .delay_max = 200},
                 {.step = "recovery.mended", .fault = Fault::cut_power, .delay_max = 200}};
}

// The disk fails to store a recovery's repair, and that recovery is killed. The next one reads the repair from the page
// cache, which then drops it.
void evicted_repair(Plan& plan) {
  rotting_log(plan);
  plan.actions.set({{update, 1}});
  plan.script = {{.step = "flush.before_publish", .fault = Fault::kill_all, .one_in = 6},
                 {.step = "recovery.finds_one_copy"},
                 {.step = "recovery.before_rewrite", .fault = Fault::fail_sync, .one_in = 2},
                 {.step = "recovery.tries_again", .fault = Fault::kill_all},
                 {.step = "recovery.before_rewrite", .fault = Fault::drop_cache},
                 {.step = "recovery.mended", .fault = Fault::cut_power, .delay_max = 200}};
}

// The power fails during a flush, or during the recovery that follows a killed one. Every sector of the log that was on
// its way to the disk turns to garbage.
void garbled_in_flight(Plan& plan) {
  cast(plan, {1, 3, 30}, {{update, 1}}, Ending::cut_power);
  plan.garbles_in_flight = true;
  plan.script = {{.step = "flush.before_sync", .fault = Fault::cut_power, .one_in = 3},
                 {.step = "flush.before_announce", .fault = Fault::kill_all, .one_in = 3},
                 {.step = "recovery.before_rewrite", .fault = Fault::kill_all, .one_in = 2, .delay_max = 8},
                 {.step = "recovery.before_rewrite", .fault = Fault::cut_power, .one_in = 2, .delay_max = 8}};
}

// The last flush is confirmed, and goes bad in both copies at a power cut. By then its segment has often been used before.
void ruined_last_flush(Plan& plan) {
  cast(plan, {1, 3, 150}, {{update, 6}, {checkpoint, 1}}, Ending::cut_power);
  plan.ruins_last_flush = true;
  plan.script = {{.step = "commit.before_order", .fault = Fault::cut_power, .one_in = 60}};
}

// Flushes are torn in segments that have been used before, and in recoveries that follow.
void torn_over_old_records(Plan& plan) {
  cast(plan, {2, 3, 300}, {{blind_write, 6}, {checkpoint, 1}}, Ending::cut_power);
  plan.script = {{.step = "log.before_old_sectors", .one_in = 2},
                 {.step = "flush.before_sync", .fault = Fault::cut_power, .one_in = 6},
                 {.step = "recovery.before_rewrite", .fault = Fault::cut_power, .one_in = 3, .delay_max = 8}};
}

// The log is kept for an archive, so no recovery may empty it. Session after session takes a generation, and dies before its
// first checkpoint counts.
void archived_crash_loop(Plan& plan) {
  cast(plan, {1, 1, 80}, {{update, 2}, {checkpoint, 2}, {archive, 1}});
  plan.script = {{.step = "checkpoint.before_reset"},
                 {.step = "flush.before_publish", .fault = Fault::kill, .delay_max = 20}};
}

// A compaction has marked the kept log for the last close to remove. A crash comes first, and its recovery must make room.
void crash_after_compaction(Plan& plan) {
  cast(plan, {1, 4, 12}, {{update, 3}, {archive, 2}, {compact, 1}}, Ending::kill_all);
  plan.unusual_one_in = 1;
  plan.choices = {"open.without_reserve"};
}

// After such a recovery's checkpoint, the disk fails to store the header that names the new horizon. That header is evicted
// once the next recovery has seen it.
void evicted_after_lone_checkpoint(Plan& plan) {
  cast(plan, {1, 8, 12}, {{update, 1}, {update_deferred, 2}, {archive, 1}}, Ending::kill_all);
  plan.unusual_one_in = 1;
  plan.choices = {"open.without_reserve"};
  plan.script = {{.step = "open.checkpoints_alone"},
                 {.step = "log.before_new_generation", .fault = Fault::fail_sync},
                 {.step = "flush.before_sync"},
                 {.step = "flush.before_announce", .fault = Fault::kill_all},
                 {.step = "recovery.begins", .fault = Fault::drop_cache},
                 {.step = "commit.after_order"}};
}

}  // namespace

Scenarios log_scenarios() {
  return {
      {"evicted-tail", evicted_tail},
      {"sleeping-flusher", sleeping_flusher},
      {"sleeping-flusher-on-rot", sleeping_flusher_on_rot},
      {"garbled-late-flush", garbled_late_flush},
      {"two-sleeping-flushers", two_sleeping_flushers},
      {"sleeping-staging-reader", sleeping_staging_reader},
      {"reader-across-reset", reader_across_reset},
      {"troubled-residents", troubled_flush_threads},
      {"troubled-company", troubled_company},
      {"absent-company", absent_company},
      {"cut-after-reset", cut_after_reset},
      {"garbled-after-reset", garbled_after_reset},
      {"cut-before-any-sync", with_early_sleeper<cut_after_reset>},
      {"garbled-before-any-sync", with_early_sleeper<garbled_after_reset>},
      {"archived-crash-loop", archived_crash_loop},
      {"crash-after-compaction", crash_after_compaction},
      {"evicted-after-lone-checkpoint", evicted_after_lone_checkpoint},
      {"rotting-log", rotting_log},
      {"evicted-repair", evicted_repair},
      {"ruined-last-flush", ruined_last_flush},
      {"torn-over-old-records", torn_over_old_records},
      {"garbled-in-flight", garbled_in_flight},
  };
}

}  // namespace wharf::sim
