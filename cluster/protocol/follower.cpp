#include "protocol/follower.h"

namespace wharf::cluster {
namespace {

void check_order(const Append& append) {
  Point parent = append.after;
  for (const auto& [point, bytes] : append.commits) {
    if (point.number <= parent.number || point.term < parent.term || point.term > append.term)
      throw Refused("it sent " + to_string(point) + " after " + to_string(parent));
    parent = point;
  }
}

}  // namespace

Follower::Follower(const Context& context, Name primary, const Append& first)
    : primary_(std::move(primary)),
      term_(first.term),
      goal_(first.last),
      matched_(context.engine.confirmed()) {}

void Follower::receive(const Context& context, const Append& append) try {
  check_order(append);
  Engine& engine = context.engine;
  heard_at_ = context.now;
  if (engine.is_installing()) return;  // an answer to this round would have the primary send it again
  pass_confirmed(engine);
  owes_round_ = owes_round_ || append.is_awaited || (append.commits.empty() && append.after != matched_);
  round_ = std::max(round_, append.round);
  primary_confirmed_ = std::max(primary_confirmed_, append.confirmed);
  reads_.add(append.read_index, append.confirmed);
  drains_.add(append.read_index, append.last);

  if (!advance_to(engine, append.after)) {
    if (append.after.number == append.kept) copy_needed_to_ = std::max(copy_needed_to_, append.kept);
    return;
  }
  std::span<const Commit> rest = append.commits;
  while (!rest.empty() && advance_to(engine, rest.front().point)) rest = rest.subspan(1);
  if (rest.empty()) return;
  if (pass_confirmed(engine)) return;
  if (const Point last = engine.last(); last.number > matched_.number) {
    context.note("rewinding from " + to_string(last) + " to " + to_string(matched_));
    engine.undo_to(matched_.number);
  }
  engine.append(rest);
  matched_ = rest.back().point;
} catch (const LacksRoom& refusal) {
  context.refuse(primary_, refusal.what());
}

void Follower::receive(const Context& context, const CopyPart& part) {
  Engine& engine = context.engine;
  if (engine.is_installing()) return;
  pass_confirmed(engine);
  // A copy of what is already here would cut off the commits that follow it.
  if (advance_to(engine, part.at.point) || part.at.point.number < engine.confirmed().number) return;
  const CopyCursor cursor = engine.copy_wish().at;
  has_dropped_part_ |= part.at.offset > cursor.offset;
  if (part.at != cursor && (part.at.offset != 0 || part.at.point == cursor.point)) return;
  engine.write_copy(part);
  copy_request_due_ = context.now;
}

void Follower::receive(const Synced& synced) {
  primary_synced_ = std::max(primary_synced_, synced.number);
  reads_by_sync_.add(synced.read_index, synced.number);
}

bool Follower::hear(const Context& context, const Name& peer, Links& links) {
  if (peer != primary_ || sent_ == Ack() || !links.is_pulse_overdue(context, peer)) return false;
  links.keep_alive(context, peer);
  context.send(peer, sent_);
  // To ask again for a part that is on its way would only lengthen the queue.
  if (copy_request_due_ > context.now) copy_request_due_ = context.now + context.settings.silence;
  return true;
}

bool Follower::has_caught_up(const Engine& engine) const {
  return matched_.term == term_ && synced(engine) >= goal_;
}

void Follower::step(const Context& context, bool sure, bool linked) {
  Engine& engine = context.engine;
  pass_confirmed(engine);
  const uint64_t on_majority = std::max(primary_confirmed_, std::min(primary_synced_, proven_sync_));
  engine.confirm(std::min(on_majority, synced(engine)));
  const uint64_t confirmed = engine.confirmed().number;
  reads_.reach(confirmed);
  reads_by_sync_.reach(confirmed);
  engine.release_reads(std::max(reads_.released(), reads_by_sync_.released()));
  drains_.reach(confirmed);
  engine.note_drained(drains_.released());
  if (!linked) return;
  mark_sync(context);

  // Each Append has a new round, so a lost Ack is made good after the next heartbeat.
  const Ack ack{term_, round_, matched_, synced(engine), engine.read_index(), sure};
  if (is_worth_sending(context, ack)) {
    context.send(primary_, sent_ = ack);
    sent_at_ = context.now;
    owes_round_ = false;
  }
  if (auto pages = engine.take_damage_report(); !pages.empty())
    context.send(primary_, WantPages{std::move(pages)});
  if (needs_copy() && !engine.is_installing() && context.now >= copy_request_due_) {
    const WantCopy want{term_, engine.copy_wish()};
    context.send(primary_, want);
    if (std::exchange(has_dropped_part_, false)) context.send(primary_, want);
    copy_request_due_ = context.now + context.settings.silence;
  }
}

void Follower::describe(const Engine& engine, Status& status) const {
  status.role = Role::standby;
  status.primary = primary_;
  status.followed_term = term_;
  status.lag = primary_confirmed_ - std::min(primary_confirmed_, engine.confirmed().number);
  status.needs_copy = needs_copy() || engine.is_installing();
  status.heard_at = heard_at_;
}

// That it has heard a round, or has commits that it is yet to sync, can wait for the next Ack that says more.
bool Follower::is_worth_sending(const Context& context, const Ack& ack) const {
  // A primary that needs this host's disk then waits for it, and calls no election.
  if (ack == sent_)
    return context.engine.is_installing() && context.now - sent_at_ >= context.settings.heartbeat;
  return owes_round_ || ack.synced != sent_.synced || ack.read_index != sent_.read_index ||
         ack.sure != sent_.sure || context.now - sent_at_ >= context.settings.heartbeat / 2;
}

// An image of this machine may hold the primary's word for a commit that is not yet synced here. Both hosts can lose that commit in
// turn, and the image would then sync it and confirm it. Nothing new reaches a restored machine, so a sync counts once something has.
void Follower::mark_sync(const Context& context) {
  const uint64_t number = synced(context.engine);
  if (primary_synced_ == 0 || number <= std::max(marked_sync_, primary_confirmed_)) return;
  marked_sync_ = number;
  context.output.mark = primary_;
}

uint64_t Follower::synced(const Engine& engine) const {
  return std::min(matched_.number, engine.durable());
}

// The engine confirms by itself what a sender had confirmed, and the primary's fallback sender sends commits too. Those may since have
// left the log. Says whether there were any.
bool Follower::pass_confirmed(const Engine& engine) {
  const Point confirmed = engine.confirmed();
  if (confirmed.number <= matched_.number) return false;
  matched_ = confirmed;
  return true;
}

// Says whether this point of the primary's history is here too.
bool Follower::advance_to(const Engine& engine, const Point& point) {
  if (point.number <= matched_.number) return true;
  if (engine.holds(point) != Holds::yes) return false;
  matched_ = point;
  return true;
}

}  // namespace wharf::cluster
