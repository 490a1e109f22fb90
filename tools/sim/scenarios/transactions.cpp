// Transactions.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

void contended_gate(Plan& plan) {
  cast(plan, {2, 1, 50}, {{blind_write, 1}, {exclusive, 1}});
  plan.keys = 1;
  open_generations_often(plan);
  plan.script = {{.step = "log.before_new_generation", .fault = Fault::pause},
                 {.step = "log.fencing", .fault = Fault::wake},
                 {.step = "commit.before_order", .fault = Fault::pause},
                 {.step = "commit.before_order", .fault = Fault::wake}};
}

// Their successors take their slots, and hold the gate for long enough to be tested for life.
void dead_holders(Plan& plan) {
  cast(plan, {3, 1, 40}, {{exclusive, 1}});
  plan.sync_time = 15 * millisecond;
  plan.script.assign(6, {.step = "commit.before_order", .fault = Fault::kill, .one_in = 2});
}

// Waiters take the gate from tentative holders at once, and some die in the line.
void evicted_holders(Plan& plan) {
  cast(plan, {4, 1, 120}, {{exclusive, 2}, {blind_write, 1}});
  plan.keys = 2;
  plan.unusual_one_in = 2;
  plan.choices = {"exclusive.hasty"};
  for (int round = 0; round < 4; ++round) {
    plan.script.push_back({.step = "exclusive.confirming", .fault = Fault::pause});
    plan.script.push_back({.step = "commit.after_order", .fault = Fault::wake});
    plan.script.push_back({.step = "exclusive.has_place", .fault = Fault::kill});
  }
}

void slow_update(Plan& plan) {
  cast(plan, {3, 1, 400}, {{blind_write, 1}});
  plan.sync_time = 400 * microsecond;
  plan.slow_one_in = 200;
}

void dead_publisher(Plan& plan) {
  cast(plan, {2, 1, 30}, {{large_transaction, 1}, {checkpoint, 4}});
  plan.keys = 30;
  plan.script = {{.step = "txn.before_publish"}, {.step = "commit.after_order", .fault = Fault::kill}};
}

// Committers give up with their records ordered and not flushed, and others come with new handles to read.
void interrupted_committers(Plan& plan) {
  cast(plan, {3, 1, 100}, {{blind_write, 2}, {reopen, 3}});
  plan.sync_time = 2 * millisecond;
  plan.interrupt_one_in = 2;
}

// Members of one row and of two take turns in a table whose leaves often split.
void splitting_batches(Plan& plan) {
  cast(plan, {1, 1, 150}, {{update_many, 1}});
  plan.keys = 16;
  plan.value_bytes_max = 200;
}

}  // namespace

Scenarios transactions_scenarios() {
  return {
      {"contended-gate", contended_gate},       {"dead-holders", dead_holders},
      {"evicted-holders", evicted_holders},     {"slow-update", slow_update},
      {"dead-publisher", dead_publisher},       {"interrupted-committers", interrupted_committers},
      {"splitting-batches", splitting_batches},
  };
}

}  // namespace wharf::sim
