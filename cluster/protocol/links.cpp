#include "protocol/links.h"

namespace wharf::cluster {

void Links::open(const Name& peer, Time now) {
  links_[peer] = {.opened = mark(), .opened_at = now, .run = runs_[host_of(peer)], .echoed_at = now};
}

void Links::receive(const Name& peer, const Pulse& pulse, Time now) {
  Link& link = links_.at(peer);
  if (pulse.echo > link.sent.beat) throw Refused("it echoes a heartbeat that was never sent");
  if (pulse.beat <= link.heard.beat) return;
  link.heard = pulse;
  link.heard_at = now;
  link.owes_echo |= pulse.wants_echo;
  learn_run(peer, pulse.stance.run);
  link.run = std::max(link.run, pulse.stance.run);
  if (pulse.echo <= link.echoed) return;
  link.echoed = pulse.echo;
  // A link that does not show its peer's new run leads to the machine that was replaced. It must time out, and make way.
  if (link.run == newest_run(host_of(peer))) link.echoed_at = now;
  if (is_proven(link.opened)) proven_ = std::max(proven_, pulse.echo);
}

void Links::send_pulses(const Context& context, const Stance& stance) {
  for (auto& [peer, link] : links_) {
    Stance shown = stance;
    if (!is_proven(link.opened)) shown.run = 0;
    const bool wants_echo = link.sent.beat < marked_;
    const bool is_due = context.now - link.sent_at >= context.settings.heartbeat;
    if (!is_due && !wants_echo && !link.owes_echo && shown == link.sent.stance) continue;
    link.sent = {.beat = ++beat_, .echo = link.heard.beat, .wants_echo = wants_echo, .stance = shown};
    link.sent_at = context.now;
    link.owes_echo = false;
    context.send(peer, link.sent);
  }
}

bool Links::is_pulse_overdue(const Context& context, const Name& peer) const {
  return is_usable(peer) && context.now - links_.at(peer).heard_at >= 2 * context.settings.heartbeat;
}

void Links::keep_alive(const Context& context, const Name& peer) {
  Link& link = links_.at(peer);
  if (context.now - last_round_trip(peer) < context.settings.link_timeout)
    link.heard_at = link.echoed_at = context.now;
}

void Links::note_round_trip(const Name& peer, Time time, Time timeout) {
  if (!is_open(peer) || time - last_round_trip(peer) >= timeout) return;
  Link& link = links_.at(peer);
  if (link.run == newest_run(host_of(peer))) link.kept_at = std::max(link.kept_at, time);
}

// A new connection counts as opened only now, since it may have been made at any time after the request.
void Links::hear_etcd(const Context& context, uint64_t asked_at_beat, bool is_on_same_link) {
  if (is_on_same_link && trusts_etcd(context)) proven_ = std::max(proven_, asked_at_beat);
  if (!is_on_same_link || !etcd_ || context.now - etcd_->answered_at >= context.settings.link_timeout)
    etcd_ = {.opened = ++beat_};
  etcd_->answered_at = context.now;
}

bool Links::trusts_etcd(const Context& context) const {
  return etcd_ && is_proven(etcd_->opened) &&
         context.now - etcd_->answered_at < context.settings.link_timeout;
}

bool Links::trusts_any() const {
  return std::ranges::any_of(links_, [&](const auto& each) { return is_proven(each.second.opened); });
}

bool Links::has_echoed(const Name& peer, uint64_t beat, Time opened_by) const {
  return is_usable(peer) && links_.at(peer).opened_at <= opened_by && links_.at(peer).echoed >= beat;
}

void Links::learn_run(const Name& peer, uint64_t run) {
  uint64_t& newest = runs_[host_of(peer)];
  newest = std::max(newest, run);
}

Names Links::peers() const {
  Names names;
  for (const auto& [peer, link] : links_) names.insert(peer);
  return names;
}

bool Links::is_usable(const Name& peer) const {
  const auto found = links_.find(peer);
  if (found == links_.end() || !is_proven(found->second.opened)) return false;
  const uint64_t run = found->second.heard.stance.run;
  return run != 0 && run == runs_.at(host_of(peer));
}

}  // namespace wharf::cluster
