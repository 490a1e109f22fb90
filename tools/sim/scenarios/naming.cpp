// Logs that cannot have their usual name.
#include "scenarios/cast.h"

namespace wharf::sim {
namespace {

using enum Action;

// A first opener dies before it has synced its log's new name. The next session takes the same name, and the power fails
// once a snapshot has seen one of its positions.
void dead_renamer(Plan& plan) {
  cast(plan, {2, 1, 40}, {{update, 1}, {read, 2}, {reopen, 3}});
  plan.unusual_one_in = 2;
  plan.choices = {"open.log_name_is_taken"};
  plan.script = {{.step = "open.renames_log", .fault = Fault::kill, .delay_min = 2, .delay_max = 8},
                 {.step = "open.before_in_use_mark", .fault = Fault::pause},
                 {.step = "read.mid_copy", .fault = Fault::cut_power, .one_in = 2}};
}

// A remover sleeps until the next session has passed it by, and is then killed.
void dead_remover(Plan& plan) {
  cast(plan, {2, 8, 5}, {{update, 2}, {reopen, 1}});
  plan.script = {{.step = "close.before_removal", .fault = Fault::pause},
                 {.step = "open.passes_remover"},
                 {.step = "open.recovering", .fault = Fault::kill_another},
                 {.step = "close.before_removal"}};
}

// Two sleeping removers drive an empty log to its third name. The next session takes the first again, and the power fails.
void cut_after_renaming(Plan& plan) {
  cast(plan, {3, 2, 20}, {{reopen, 1}});
  plan.script = {{.step = "close.before_removal", .fault = Fault::pause},
                 {.step = "open.passes_remover"},
                 {.step = "close.before_removal", .fault = Fault::pause},
                 {.step = "open.passes_remover"},
                 {.step = "open.recovering", .fault = Fault::kill_all},
                 {.step = "open.recovering", .fault = Fault::cut_power}};
}

// A session begins on a full disk, so it has no note. Its only member sleeps while a stranger knocks.
void stranger_without_note(Plan& plan) {
  cast(plan, {2, 4, 10}, {{read, 2}, {reopen, 1}});
  plan.containers = 2;
  plan.unusual_one_in = 1;
  plan.choices = {"open.log_name_is_taken"};
  plan.script = {{.step = "open.holds_log", .fault = Fault::fill_disk},
                 {.step = "read.mid_copy", .fault = Fault::pause}};
}

}  // namespace

Scenarios naming_scenarios() {
  return {{"dead-renamer", dead_renamer},
          {"cut-after-renaming", cut_after_renaming},
          {"dead-remover", dead_remover},
          {"stranger-without-note", stranger_without_note}};
}

}  // namespace wharf::sim
