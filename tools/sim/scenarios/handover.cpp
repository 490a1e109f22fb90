// Handing the shared memory to newcomers, and giving parts of it back.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// A newcomer sleeps with a session's memory in its hands, while sessions come and go. After a clean close the log is
// another file, which turns it away by itself. So three times its session ends in a crash, and the next one keeps the log.
void sleeping_newcomer(Plan& plan) {
  cast(plan, {2, 1, 60}, {{update, 3}, {read, 1}, {reopen, 3}});
  for (const char* step : {"open.vouched", "open.joining", "open.accepts_memory"}) {
    plan.script.insert(plan.script.end(), {{.step = step, .fault = Fault::pause},
                                           {.step = "flush.before_publish", .fault = Fault::kill},
                                           {.step = "flush.before_publish", .fault = Fault::wake}});
  }
  plan.script.insert(plan.script.end(),
                     {{.step = "open.accepts_memory", .fault = Fault::pause, .delay_max = 32},
                      {.step = "close.withdrawn"},
                      {.step = "flush.before_publish"},
                      {.step = "commit.after_order"},
                      {.step = "close.withdrawn", .fault = Fault::wake}});
}

// The same, and those who come next cannot reach its memory.
void sleeping_stranger(Plan& plan) {
  sleeping_newcomer(plan);
  plan.containers = 1000;
}

// Each process is in a container of its own, so only the door leads to the memory. Its maker soon leaves.
void separate_containers(Plan& plan) {
  cast(plan, {4, 1, 80}, {{update, 3}, {reopen, 2}});
  plan.containers = 1000;
  plan.script = {{.step = "open.parked", .fault = Fault::pause, .one_in = 4},
                 {.step = "open.knocks", .fault = Fault::kill_another, .one_in = 3, .delay_max = 8},
                 {.step = "open.parked", .fault = Fault::wake, .one_in = 4}};
}

// The door cannot be made at first, as on a disk that is full for a moment.
void late_door(Plan& plan) {
  cast(plan, {2, 1, 400}, {{update, 1}});
  plan.containers = 1000;
  plan.sync_time = 20 * millisecond;
  plan.unusual_one_in = 1;
  plan.choices = {"door.is_late"};
}

// Whoever makes that door is paused at once. So is the next, who got no answer there, while others come and go through /proc.
void sleeping_mender(Plan& plan) {
  late_door(plan);
  cast(plan, {6, 1, 600}, {{update, 30}, {reopen, 1}});
  plan.containers = 2;
  plan.faults_max = 2;
  plan.script = {{.step = "door.mended", .fault = Fault::pause}};
}

// Every joiner takes a share in another's parked locks. Their makers die or leave, and sleepers must still be found.
void shared_locks(Plan& plan) {
  cast(plan, {4, 3, 40}, {{update, 3}, {read, 1}, {reopen, 2}});
  plan.unusual_one_in = 1;
  plan.choices = {"open.borrows_locks"};
  plan.script = {{.step = "open.borrowed_locks", .fault = Fault::kill_another, .one_in = 2, .delay_max = 16},
                 {.step = "commit.before_order", .fault = Fault::pause, .one_in = 4},
                 {.step = "close.unparks", .fault = Fault::stall_thread, .one_in = 2},
                 {.step = "open.parked", .fault = Fault::wake, .one_in = 4}};
}

// The same with one other process, which sleeps with nothing but its share.
void sleeping_borrower(Plan& plan) {
  shared_locks(plan);
  plan.processes = 2;
  plan.script = {{.step = "open.borrowed_locks", .fault = Fault::pause, .delay_min = 8, .delay_max = 64},
                 {.step = "close.withdrawn"},
                 {.step = "open.parked", .fault = Fault::wake}};
}

// Buffers are given back beside deferred commits, and beside those that the dead have left.
void idle_buffers(Plan& plan) {
  cast(plan, {3, 1, 120}, {{update, 1}, {update_deferred, 4}, {read, 2}, {reopen, 1}});
  plan.value_bytes_max = 600;
  plan.operations_max = 4;
  plan.sync_time = 3 * millisecond;
  plan.unusual_one_in = 1;
  plan.choices = {"tend.often"};
  plan.script = {{.step = "commit.after_order", .fault = Fault::kill, .one_in = 10},
                 {.step = "staging.gives_back", .fault = Fault::stall_thread}};
}

// The threads of one handle take each other's idle workspaces from their seats.
void seated_threads(Plan& plan) {
  cast(plan, {1, 3, 150}, {{update, 1}, {read, 4}, {hold_snapshot, 4}});
  plan.threads_max = 3;
  plan.unusual_one_in = 1;
  plan.choices = {"pool.opens_seats"};
  plan.script = {{.step = "pool.seated", .fault = Fault::stall_thread, .one_in = 4}};
}

}  // namespace

Scenarios handover_scenarios() {
  return {{"sleeping-newcomer", sleeping_newcomer},
          {"sleeping-stranger", sleeping_stranger},
          {"separate-containers", separate_containers},
          {"late-door", late_door},
          {"sleeping-mender", sleeping_mender},
          {"shared-locks", shared_locks},
          {"sleeping-borrower", sleeping_borrower},
          {"idle-buffers", idle_buffers},
          {"seated-threads", seated_threads}};
}

}  // namespace wharf::sim
