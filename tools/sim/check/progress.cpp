#include "check/progress.h"

#include <algorithm>

#include "base/grid.h"
#include "world.h"

namespace wharf::sim {
namespace {

constexpr uint32_t rounds_max = 40;
// For the short waits that the timeout does not cut: the turn, and the gaps between checkpoint steps.
constexpr Nanos waiting_slack = 250 * millisecond;
// A few processes cannot fill the queue for admission, so only dead tickets are ahead. Those are written off within a second.
constexpr Nanos queueing_max = 3000 * millisecond;

constexpr uint64_t writes_to_judge = 200;

}  // namespace

// With no fault, only a takeover from a holder that was waiting for the disk wastes a checkpoint step. A few are allowed,
// for one that was kept waiting by the log.
void StepWatch::at_step(std::string_view step) {
  const Geometry& geometry = world_.plan.options.geometry;
  const Grid grid(geometry.page_bytes, geometry.segment_bytes);
  CheckpointStep& checkpoint_step = under_way_[world_.scheduler.process().id];
  if (step == "checkpoint.before_write") {
    ++checkpoint_step.writes;
    ++writes_;
  } else if (step == "sweep.rewrites") {
    if (++checkpoint_step.images * grid.offset_of_block(grid.group_pages) >
        3 * uint64_t{geometry.segment_bytes})
      world_.violate("a checkpointer has written ", checkpoint_step.images, " images, and no root");
  } else if (step == "checkpoint.before_reset" || step == "sweep.failed" ||
             step == "checkpoint_step.fenced_off") {
    checkpoint_step.images = 0;
  } else if (step == "checkpoint_step.ordered" || step == "close.left") {
    checkpoint_step = {};
  } else if (step == "checkpoint.takeover") {
    for (auto& [process, lost] : under_way_) wasted_writes_ += std::exchange(lost, {}).writes;
    if (world_.plan.faults_max == 0 && wasted_writes_ > std::max(writes_, writes_to_judge) / 8)
      world_.violate("checkpointers redid each other's work: ", wasted_writes_, " of ", writes_, " writes");
  }
}

Progress::Call* Progress::current() {
  const auto found = under_way_.find(&world_.scheduler.thread());
  return found == under_way_.end() ? nullptr : found->second;
}

void Progress::begin_call() {
  under_way_[&world_.scheduler.thread()] = &calls_.emplace_back(Call{.began = world_.now()});
}

void Progress::end_call() {
  if (Call* call = current()) call->ended = world_.now();
  under_way_.erase(&world_.scheduler.thread());
}

void Progress::commits(const Record& record, bool retries) {
  Call* call = current();
  if (call == nullptr) return;
  call->committing = &record;
  call->rounds = 0;
  if (retries) call->may_claim.push_back(&record);
}

// A call that was killed never ends, and so its claim may linger.
bool Progress::has_cause_to_give_way(const Call& call) const {
  return std::ranges::any_of(calls_, [&](const Call& other) {
    return &other != &call && other.ended >= call.began &&
           std::ranges::any_of(other.may_claim, [&](const Record* claimant) {
             return other.claims_courses ? writes_in_its_courses(*call.committing, *claimant)
                                         : writes_what_it_read(*call.committing, *claimant);
           });
  });
}

void Progress::at_step(std::string_view step) {
  if (world_.plan.request_time != 0) steps_.at_step(step);
  Call* call = current();
  if (call == nullptr) return;
  if (step == "commit.has_ticket") call->queued = 0;
  call->is_queueing |= step == "commit.awaits_admission";
  if (call->committing == nullptr) return;
  const size_t id = call->committing->id;
  if (step == "txn.chunk_ordered" || step == "batch.begins") {
    call->waited = 0;
  } else if (step == "txn.claims_courses") {
    call->claims_courses = true;
  } else if (step == "txn.sent_back") {
    if (++call->rounds > rounds_max && world_.scheduler.process().paused_until < call->began) {
      world_.violate("transaction ", id, " is starving: its commit was sent back ", call->rounds, " times");
    }
  } else if (step == "txn.gave_way" && !has_cause_to_give_way(*call)) {
    world_.violate("transaction ", id, " gave way, but writes nothing that one with priority has read");
  }
}

// A commit that is ordered at the last moment gets half the timeout for its flush.
void Progress::waited(Nanos time) {
  Call* call = current();
  if (call == nullptr) return;
  call->waited += time;
  if (std::exchange(call->is_queueing, false) && (call->queued += time) > queueing_max)
    world_.violate("one call has waited for admission for ", call->queued / millisecond, " ms");
  if (call->waited > world_.plan.options.timeout.count() * 3 / 2 + waiting_slack) {
    world_.violate("one call has waited for ", call->waited / millisecond, " ms, far past its timeout");
  }
}

}  // namespace wharf::sim
