// What must hold of a node after each step, and of each change that it asks etcd for. None of it depends on what a peer or etcd
// has said, so a breach is a bug here. It ends the relay before anything is sent.
#include "protocol/node.h"

namespace wharf::cluster {
namespace {

void require(bool holds, const char* rule) {
  if (!holds) throw BrokenInvariant(std::string("an invariant is broken: ") + rule);
}

}  // namespace

void Node::check_invariants() const {
  const auto& leader = run_.leader;
  require(run_.id != 0 || (!leader && !run_.follower && !run_.sure), "a node with no session has no role");
  require(writes_ == Writes::forbidden || (leader && leader->is_open()), "only an open primary has writers");
  require(writes_ != Writes::allowed || leader->voters().size() > 1, "no commit rests on one disk");
  require(run_.resumed_term == 0 || !run_.sure, "a session that was resumed is never sure");
  if (output_.etcd && output_.etcd->change) check_change(*output_.etcd->change);
  if (!leader) return;
  require(!run_.follower && !run_.fallback_follower, "a primary follows nobody");
  require(run_.sure && leader->voters().contains(name_), "a primary is a sure voter");
  require(!leader->uncounted().contains(name_), "a primary counts itself");
  require(leader->first().term == run_.promise && run_.spent_term == run_.promise,
          "a primary leads the epoch that it has promised, and only once");
}

void Node::check_change(const Record& next) const {
  const Record& now = record();
  require(next.term >= now.term && next.runs >= now.runs, "epochs and sessions only rise");
  if (next.term != now.term)
    require(next.reports.empty() && next.primary.empty(), "an epoch begins with no report and no primary");
  if (next.term == now.term && next.primary != now.primary) {
    require(now.primary.empty(), "an epoch has one primary");
    require(next.primary == name_ && winners().contains(name_), "only a winner names itself");
  }
  for (const auto& [name, report] : next.reports) {
    if (now.reports.contains(name) && now.reports.at(name) == report) continue;
    require(name == name_ && now.voters.contains(name) && run_.promise == next.term,
            "a voter reports for itself, in the epoch that it has promised");
    require(writes_ == Writes::forbidden && report.last.number <= engine_->durable(),
            "a report is of a log that is synced and takes no writes");
  }
  if (next.opened == now.opened && next.voters == now.voters) return;
  require(run_.leader && next.opened == run_.leader->first() && next.opened.term == now.term,
          "the voters change only as the newest epoch opens");
}

}  // namespace wharf::cluster
