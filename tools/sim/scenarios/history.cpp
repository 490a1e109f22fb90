// Epochs, and copies that are put back.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// Sessions that skip nothing use the very positions of the commits that were lost.
void copies_put_back(Plan& plan) {
  cast(plan, {2, 10, 10},
       {{update_deferred, 8},
        {update, 1},
        {read, 2},
        {checkpoint, 2},
        {reopen, 3},
        {back_up, 2},
        {restore, 1}});
  plan.endings.set({{Ending::close, 1}, {Ending::kill_all, 2}, {Ending::cut_power, 1}});
  plan.copy_one_in = 2;
  plan.unusual_one_in = 1;
  plan.choices = {"open.skips_no_generations"};
}

// Sessions have many epochs, some of which begin before the last one's first commit is durable.
void rollback_signs(Plan& plan) {
  copies_put_back(plan);
  plan.processes = 3;
  plan.rounds = 4;
  plan.actions_per_round = 30;
  plan.rollback_sign_one_in = 2;
  plan.checks_nonces = true;
  plan.unusual_one_in = 2;
  plan.choices = {"open.skips_no_generations", "log.early_generation"};
}

// Many sessions write to the log and commit nothing, or only steps of long work, after others that lost their last commits.
void sessions_without_commits(Plan& plan) {
  cast(plan, {1, 12, 5}, {{update_deferred, 3}, {checkpoint, 4}, {bulk_load, 1}, {compact, 1}, {reopen, 1}},
       Ending::kill_all);
  plan.script = {{.step = "flush.before_write", .fault = Fault::kill_all, .one_in = 4}};
}

// Epochs that a copy has only the start of.
void twins(Plan& plan) {
  cast(plan, {1, 1, 30}, {{update, 3}, {update_deferred, 1}, {checkpoint, 1}, {visit_twin, 5}});
}

// Readers keep their handles while committers die around them.
void dead_committers(Plan& plan) {
  cast(plan, {3, 1, 60}, {{update, 1}, {update_deferred, 1}, {read_everything, 6}});
  plan.script = {{.step = "commit.after_order", .fault = Fault::kill, .one_in = 3, .delay_max = 30}};
}

// The same, seen as a crowd sees it.
void dead_committers_in_a_crowd(Plan& plan) {
  dead_committers(plan);
  plan.unusual_one_in = 1;
  plan.choices = {"outcome.many_seats", "region.trusts_liveness_futex"};
}

}  // namespace

Scenarios history_scenarios() {
  return {
      {"copies-put-back", copies_put_back},
      {"rollback-signs", rollback_signs},
      {"sessions-without-commits", sessions_without_commits},
      {"twins", twins},
      {"dead-committers", dead_committers},
      {"dead-committers-in-a-crowd", dead_committers_in_a_crowd},
  };
}

}  // namespace wharf::sim
