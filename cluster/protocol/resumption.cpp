// How a standby that has lost all its links goes on while etcd is down, though a new run would need etcd.
//
// It may be a restored machine, which has forgotten a promise and a report that it made. So it *resumes* its run only to store
// and acknowledge the commits of the same term, and that run must never count in an election again:
//
// 1. It asks in its pulses. The primary lists the run in its own, and every node that hears of it lists it too.
// 2. It resumes once every other voter lists it while still in that term. It is then unsure, and makes no report.
// 3. A node ends each listed run in etcd, which erases its report, before it makes one of its own. A voter that restarts
//    learns the list from the primary before it can be sure again.
//
// That needs three voters or more, since of two, one report elects.
#include "protocol/node.h"

namespace wharf::cluster {

// Call it just before the run ends.
void Node::note_lapse() {
  const Record& now = record();
  if (now.opened.term == run_.promise && now.opener != name_ && now.voters.size() >= 3)
    lapsed_ = Lapse{.run = run_.id, .term = run_.promise};
}

// 0 unless it would resume one.
uint64_t Node::run_to_resume(Time now) const {
  const bool etcd_is_down = etcd_has_failed_ || (awaits_etcd_ && now - asked_at_ >= settings_.link_timeout);
  if (!lapsed_ || !etcd_is_down || record().term != lapsed_->term) return 0;
  const auto self = record().peers.find(name_);
  return self != record().peers.end() && self->second.run == lapsed_->run ? lapsed_->run : 0;
}

void Node::hear_of_resumptions(const Name& peer, const Stance& stance) {
  if (run_.leader && run_.leader->is_open() && stance.lapsed != 0 &&
      stance.lapsed == links_.newest_run(host_of(peer)))
    resumed_.insert(stance.lapsed);
  resumed_.insert(stance.resumed.begin(), stance.resumed.end());
  std::erase_if(resumed_, [&](uint64_t run) {
    const auto has_it = [&](const auto& each) { return each.second.run == run; };
    return run <= record().runs && std::ranges::none_of(record().peers, has_it);
  });
}

void Node::resume_run(const Context& context) {
  const uint64_t run = run_to_resume(context.now);
  if (run == 0) return;
  const uint64_t term = record().term;
  const auto consents = [&](const Name& voter) {
    if (!links_.is_open(voter)) return voter == name_;
    const Stance& stance = links_.stance_of(voter);
    return stance.run != 0 && stance.run == links_.newest_run(voter) && stance.promise == term &&
           std::ranges::count(stance.resumed, run) != 0;
  };
  if (!std::ranges::all_of(record().voters, consents)) return;
  run_ = {.id = run, .resumed_term = term};
  lapsed_.reset();
  asks_for_run_ = false;  // a link serves one run
  links_.trust_all();
  promise(context, term);
  context.note("session " + std::to_string(run) + " goes on without etcd, and counts in no election");
}

// A node that has resumed its own run ends it as soon as etcd lets it, and then begins a real one.
std::optional<Record> Node::propose_end_of_resumed() const {
  if (resumed_.empty()) return std::nullopt;
  Record next = record();
  for (const auto& [name, peer] : record().peers) {
    if (resumed_.contains(peer.run) && (name == name_ || record().primary.empty())) next.begin_run(name);
  }
  return next == record() ? std::nullopt : std::optional(next);
}

}  // namespace wharf::cluster
