// How a standby that has lost all its links goes on while etcd is down, though a new session would need etcd.
//
// It may be a restored machine, which has forgotten a promise and a report that it made. So it *resumes* its session only to store
// and acknowledge the commits of the same epoch, and that session must never count in an election again:
//
// 1. It asks in its pulses. The primary lists the session in its own, and every node that hears of it lists it too.
// 2. It resumes once every other voter lists it while still in that epoch. It is then unsure, and makes no report.
// 3. A node ends each listed session in etcd, which erases its report, before it makes one of its own. A voter that restarts
//    learns the list from the primary before it can be sure again.
//
// That needs three voters or more, since of two, one report elects.
#include "protocol/node.h"

namespace wharf::cluster {

// Call it just before the session ends.
void Node::note_lapse() {
  const Record& now = record();
  if (now.opened.epoch == session_.promise && now.opener != name_ && now.voters.size() >= 3)
    lapsed_ = Lapse{.session = session_.id, .epoch = session_.promise};
}

// 0 unless it would resume one.
uint64_t Node::session_to_resume(Time now) const {
  const bool etcd_is_down = etcd_has_failed_ || (awaits_etcd_ && now - asked_at_ >= settings_.link_timeout);
  if (!lapsed_ || !etcd_is_down || record().epoch != lapsed_->epoch) return 0;
  const auto self = record().members.find(name_);
  return self != record().members.end() && self->second.session == lapsed_->session ? lapsed_->session : 0;
}

void Node::hear_of_resumptions(const Name& peer, const Stance& stance) {
  if (session_.leader && session_.leader->is_open() && stance.lapsed != 0 &&
      stance.lapsed == links_.newest_session(host_of(peer)))
    resumed_.insert(stance.lapsed);
  resumed_.insert(stance.resumed.begin(), stance.resumed.end());
  std::erase_if(resumed_, [&](uint64_t session) {
    const auto has_it = [&](const auto& each) { return each.second.session == session; };
    return session <= record().sessions && std::ranges::none_of(record().members, has_it);
  });
}

void Node::resume_session(const Context& context) {
  const uint64_t session = session_to_resume(context.now);
  if (session == 0) return;
  const uint64_t epoch = record().epoch;
  const auto consents = [&](const Name& voter) {
    if (!links_.is_open(voter)) return voter == name_;
    const Stance& stance = links_.stance_of(voter);
    return stance.session != 0 && stance.session == links_.newest_session(voter) && stance.promise == epoch &&
           std::ranges::count(stance.resumed, session) != 0;
  };
  if (!std::ranges::all_of(record().voters, consents)) return;
  session_ = {.id = session, .resumed_epoch = epoch};
  lapsed_.reset();
  asks_for_session_ = false;  // a link serves one session
  links_.trust_all();
  promise(context, epoch);
  context.note("session " + std::to_string(session) + " goes on without etcd, and counts in no election");
}

// A node that has resumed its own session ends it as soon as etcd lets it, and then begins a real one.
std::optional<Record> Node::propose_end_of_resumed() const {
  if (resumed_.empty()) return std::nullopt;
  Record next = record();
  for (const auto& [name, member] : record().members) {
    if (resumed_.contains(member.session) && (name == name_ || record().primary.empty()))
      next.begin_session(name);
  }
  return next == record() ? std::nullopt : std::optional(next);
}

}  // namespace wharf::cluster
