#include "protocol/fixed_node.h"

namespace wharf::cluster {
namespace {

constexpr Stance only_stance{.run = 1};

}  // namespace

void FixedNode::connected(const Name& peer, Time now) {
  disconnected(peer);
  if (!leader_ && !wants_primary()) {
    context_at(now).note("both '" + *links_.peers().begin() + "' and '" + peer +
                         "' say that they are the primary; demote one of them");
    return hang_up(peer);
  }
  links_.open(peer, now);
  links_.trust_all();
}

void FixedNode::hear(const Name& peer, Time now) {
  if (follower_) follower_->hear(context_at(now), peer, links_);
}

Output FixedNode::step(Time now) {
  const Context context = context_at(now);
  tend_installation(context, follower_ ? follower_->primary() : Name());
  take_role(context);
  if ((leader_ && !engine_->keeps_links(leader_->first().term)) ||
      (follower_ && !engine_->keeps_links(follower_->term()))) {
    for (const Name& peer : links_.peers()) hang_up(peer);
  }
  for (const Name& peer : links_.peers()) close_if_silent(context, peer);
  links_.send_pulses(context, only_stance);
  if (leader_) leader_->step(context, links_, true);
  if (follower_) follower_->step(context, false, true);
  return std::exchange(output_, {});
}

Status FixedNode::status() const {
  Status status{.trouble = refusal_.cause, .has_parted = refusal_.has_parted};
  if (leader_) leader_->describe(*engine_, status);
  if (follower_) follower_->describe(*engine_, status);
  return status;
}

void FixedNode::take_role(const Context& context) {
  const bool was_promoted_again = leader_ && leader_->first().term != engine_->last().term;
  if (engine_->allows_writes() == leads() && !was_promoted_again) return;
  for (const Name& peer : links_.peers()) hang_up(peer);
  leader_.reset();
  if (engine_->allows_writes()) leader_.emplace(context);
  context.note(leads() ? "this host is the primary" : "this host is a standby");
}

void FixedNode::dispatch(const Context& context, const Name& peer, const Message& message) {
  if (const auto* pulse = std::get_if<Pulse>(&message)) return links_.receive(peer, *pulse, context.now);
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    const std::string line = "'" + peer + "' refused this node: " + refusal->cause;
    if (!leader_) refusal_ = {line, refusal->has_parted};
    if (leader_) leader_->was_refused(context, peer);
    return context.note(line);
  }
  if (leader_) {
    if (const auto* ack = std::get_if<Ack>(&message)) return leader_->receive(context, peer, *ack, links_);
    if (const auto* want = std::get_if<WantCopy>(&message)) return leader_->receive(peer, *want);
    if (const auto* damaged = std::get_if<WantPages>(&message)) return engine_->resend_pages(damaged->pages);
    throw Refused("it sends as a primary, and this host is one too");
  }
  if (const auto* append = std::get_if<Append>(&message)) {
    if (!engine_->keeps_links(append->term))
      throw Refused("another host was promoted after '" + peer + "', so this one no longer follows that");
    if (!follower_) {
      follower_.emplace(context, peer, *append);
      context.note("following '" + peer + "'");
    }
    return follower_->receive(context, *append);
  }
  const auto* copy = std::get_if<Copy>(&message);
  if (copy == nullptr || !follower_) throw Refused("this host is not the primary");
  refusal_ = {};
  follower_->receive(context, copy->part);
}

void FixedNode::close_link(const Name& peer) {
  if (!links_.is_open(peer)) return;
  links_.close(peer);
  if (leader_) leader_->forget(peer);
  follower_.reset();
  refusal_ = {};
}

}  // namespace wharf::cluster
