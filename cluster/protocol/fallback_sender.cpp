#include "protocol/fallback_sender.h"

namespace wharf::cluster {
namespace {

// While the database is in use, it asks the relay this often, and waits as long for the answer.
constexpr Time quick_look_gap = std::chrono::milliseconds(2);

}  // namespace

void FallbackSender::connected(const Name& peer, Time now) {
  disconnected(peer);
  if (peer == host_) return asked_at_.reset();
  links_.open(peer, now);
  awaited_beat_ = links_.mark();
}

void FallbackSender::disconnected(const Name& peer) {
  links_.close(peer);
  if (leader_) leader_->forget(peer);
  output_.forget(peer);
}

void FallbackSender::receive(const Name& peer, const Message& message, Time now) try {
  const Context context = context_at(now);
  const auto* commission = std::get_if<Commission>(&message);
  if (commission != nullptr && peer == host_) return take(context, *commission);
  if (!links_.is_open(peer) || now - links_.last_round_trip(peer) >= settings_.link_timeout) return;
  if (const auto* pulse = std::get_if<Pulse>(&message)) links_.receive(peer, *pulse, now);
  const auto* ack = std::get_if<Ack>(&message);
  if (ack == nullptr || !stands_in_ || !links_.is_usable(peer)) return;
  if (ack->term == commission_.first.term && term_takes_writes())
    leader_.value().receive(context, peer, *ack, links_);
} catch (const Refused& refused) {
  context_at(now).refuse(peer, refused.what());
  hang_up(peer);
}

Output FallbackSender::step(Time now) {
  const Context context = context_at(now);
  const uint64_t signs = engine_->signs_of_restore();
  if (std::exchange(signs_of_restore_, signs) != signs && leader_)
    take(context, {});  // only the relay can tell
  for (const Name& peer : links_.peers()) {
    if (now - links_.last_round_trip(peer) >= settings_.link_timeout) hang_up(peer);
  }
  links_.send_pulses(context, {commission_.run, commission_.first.term});
  ask_relay(context);
  if (leader_ && asked_at_) stand_in(context, *leader_, *asked_at_);
  return std::exchange(output_, {});
}

Status FallbackSender::status() const {
  Status status{.run = commission_.run, .promise = commission_.first.term};
  if (stands_in_) leader_.value().describe(*engine_, status);
  return status;
}

std::vector<Voter> FallbackSender::voters_to_dial() const {
  std::vector<Voter> voters = commission_.voters;
  std::erase_if(voters,
                [&](const Voter& voter) { return voter.name == host_ || links_.is_open(voter.name); });
  return voters;
}

void FallbackSender::take(const Context& context, const Commission& commission) {
  const bool is_new = commission.first != commission_.first;
  for (const Name& peer : links_.peers()) {
    if (leader_) leader_->forget(peer);  // the relay goes on from here
    if (is_new) hang_up(peer);           // a link serves one run
  }
  if (commission.awaited != commission_.awaited) beat_after_relays_ = links_.mark();
  commission_ = commission;
  for (const Voter& voter : commission.voters) links_.learn_run(voter.name, voter.run);
  if (!links_.is_proven(commission.proven)) links_.trust_until(commission.proven);
  asked_at_.reset();
  answered_at_ = context.now;
  stands_in_ = false;
  if (!is_new) return;
  Names voters;
  Names uncounted;
  for (const Voter& voter : commission.voters) {
    voters.insert(voter.name);
    if (!voter.is_counted) uncounted.insert(voter.name);
  }
  leader_.reset();
  // An only voter needs no answer, so its fallback sender would go on confirming in a later term that has more.
  if (voters.size() > 1) leader_.emplace(context, commission.first, voters, uncounted);
}

void FallbackSender::hang_up(const Name& peer) {
  links_.close(peer);
  if (leader_) leader_->forget(peer);
  output_.hang_ups.insert(peer);
}

// In this order, since a later term takes writes only after its first commit.
bool FallbackSender::term_takes_writes() const {
  return engine_->takes_writes() && engine_->last().term == commission_.first.term;
}

bool FallbackSender::is_tail_short() const {
  const uint64_t last = engine_->last().number;
  const std::vector<Commit> tail = engine_->read_commits(engine_->confirmed().number, settings_.step_bytes);
  return tail.empty() ||
         (tail.back().point.number >= last && tail.front().bytes.size() <= settings_.step_bytes);
}

void FallbackSender::ask_relay(const Context& context) {
  const uint64_t work = engine_->last().number + engine_->read_index();
  if (std::exchange(work_seen_, work) != work && leader_) busy_until_ = context.now + settings_.heartbeat;
  const bool is_busy = context.now < busy_until_;
  if (is_busy) output_.step_within = quick_look_gap;
  if (asked_at_ || context.now - answered_at_ < (is_busy ? quick_look_gap : settings_.heartbeat)) return;
  context.send(host_, Pulse{.beat = awaited_beat_,
                            .echo = links_.is_proven(beat_after_relays_) ? commission_.awaited : 0,
                            .stance = {.run = commission_.run}});
  asked_at_ = context.now;
}

// A relay with much to send may only be busy, and to send it all twice would slow both. One that stays away must be
// replaced in the end, and so must a primary that has lost its disk or its quorum.
void FallbackSender::stand_in(const Context& context, Leader& leader, Time asked_at) {
  const Time waited = context.now - asked_at;
  stands_in_ = stands_in_ || waited >= settings_.silence / 2 || (waited >= quick_look_gap && is_tail_short());
  const Time unwell = std::min(waited, context.now - leader.healthy_at());
  if (!stands_in_ || waited > 2 * settings_.absence || unwell > settings_.silence) return;
  const size_t others = output_.messages.size();
  leader.step(context, links_, true);
  if (!term_takes_writes()) output_.messages.resize(others);
}

}  // namespace wharf::cluster
