// The changes that a node asks etcd for. Each is worked out afresh from the newest record, so one that is refused,
// or whose answer is lost, needs no handling of its own.
#include "protocol/node.h"

namespace wharf::cluster {
namespace {

Record changed(Record record, const auto& change) {
  change(record);
  return record;
}

Record with_new_term(const Record& record) {
  return changed(record, [](Record& next) { next.raise_term(); });
}

}  // namespace

void Node::ask_etcd(const Context& context) {
  if (awaits_etcd_ || context.now < etcd_retry_at_) return;
  std::optional<Record> change;
  if (run_.id == 0) {
    change = propose_run(context);
  } else {
    change = propose_end_of_resumed();
  }
  if (!change && run_.id != 0 && run_.resumed_term == 0 && record().term == run_.promise) {
    change = run_.leader ? propose_as_leader(context, *run_.leader) : propose_as_voter(context);
  }
  // Only a standby that has seen its term open can resume a run while etcd is down.
  if (run_.follower && record().opened.term < run_.promise &&
      context.now - run_.promised_at < settings_.silence)
    etcd_poll_at_ = std::min(etcd_poll_at_, asked_at_ + settings_.tick());
  if (!change && context.now < etcd_poll_at_) return;

  output_.etcd = {std::move(change), stored_.revision};
  awaits_etcd_ = true;
  asked_at_beat_ = links_.last_beat();
  asked_at_ = context.now;
  const bool election_is_young = status().role == Role::electing && !is_restless(context.now);
  etcd_poll_at_ = context.now + (election_is_young ? settings_.tick() : settings_.etcd_poll);
}

std::optional<Record> Node::propose_run(const Context& context) {
  if (stored_.revision == 0) return std::nullopt;
  if (!record().peers.contains(name_)) {
    complain(context, "'" + name_ + "' is not a member of the cluster; restart its relay to have it join");
    return std::nullopt;
  }
  if (const Point last = engine_->last(); !has_had_run_ && last.term > record().term) {
    complain(context, "the disk has " + to_string(last) + ", but etcd knows only epoch " +
                          std::to_string(record().term) + ": it has lost data, or serves another cluster");
    return std::nullopt;
  }
  if (links_.peers().empty() && !is_only_voter()) return std::nullopt;
  links_.mark();
  asks_for_run_ = true;
  return changed(record(), [&](Record& next) { next.begin_run(name_); });
}

std::optional<Record> Node::propose_as_leader(const Context& context, const Leader& leader) const {
  if (record().opened != leader.first() && leader.quorum_has_first(context))
    return changed(record(), [&](Record& next) { next.open(leader.first()); });
  // It leads on until etcd agrees, since nobody could replace it before that.
  if (wants_to_step_down(context, leader)) return with_new_term(record());
  if (!leader.is_open()) return std::nullopt;

  const auto has_left = [&](const auto& each) {
    return each.second.duty == Duty::leave && !record().voters.contains(each.first);
  };
  if (const auto gone = std::ranges::find_if(record().peers, has_left); gone != record().peers.end()) {
    return changed(record(), [&](Record& next) { next.peers.erase(gone->first); });
  }

  const auto& plan = run_.plan;
  if (!plan) return std::nullopt;
  if (plan->voters.size() == 1 && engine_->confirmed() != engine_->last()) return std::nullopt;
  if (writes_ == Writes::forbidden && leader.synced_by(plan->primary) < engine_->last().number)
    return std::nullopt;
  return changed(with_new_term(record()), [&](Record& next) {
    next.preferred = plan->primary;
    next.next_voters = plan->voters;
  });
}

// One that has too few voters to open its term stays while it brings other members up to date, and then has them elected.
bool Node::wants_to_step_down(const Context& context, const Leader& leader) const {
  if (is_only_voter()) return false;
  const Time unwell = context.now - leader.healthy_at();
  if (leader.is_open()) return unwell > 2 * patience();
  const Names answering = reached(context.now, settings_.silence);
  const auto answers = [&](const Name& name) { return answering.contains(name); };
  if (most_of(leader.voters(), answers)) return unwell > 2 * patience();

  Names all = leader.voters();
  bool sends_copy = false;
  for (const auto& [name, peer] : record().peers) {
    if (peer.duty != Duty::vote || leader.voters().contains(name)) continue;
    if (leader.is_ready(context, name)) all.insert(name);
    sends_copy |= leader.sends_copy_to(name, *engine_);
  }
  if (most_of(all, answers)) return unwell > settings_.silence;
  return !sends_copy && unwell > 2 * patience();
}

std::optional<Record> Node::propose_as_voter(const Context& context) const {
  if (!record().voters.contains(name_) || !is_whole()) return std::nullopt;
  if (may_report(context.now))
    return changed(record(), [&](Record& next) {
      next.reports[name_] = {engine_->last(), run_.sure, engine_->lost_end()};
    });
  if (record().reports.contains(name_) && has_forked()) {
    Record withdrawn = record();
    withdrawn.reports[name_] = {.last = engine_->confirmed()};
    withdrawn.peers.at(name_).vouched = false;
    if (withdrawn != record()) return withdrawn;
  } else if (may_take_office(context.now)) {
    // The link to a dead primary may not have timed out yet.
    const Names answering = reached(context.now, settings_.silence);
    return changed(record(), [&](Record& next) {
      next.name_primary(name_);
      if (most_of(next.next_voters, [&](const Name& name) { return answering.contains(name); })) return;
      next.next_voters = with_majority(next.voters, answering, Empty::left_out).value_or(next.next_voters);
    });
  }
  if (!wants_new_term(context.now)) return std::nullopt;
  Record next = with_new_term(record());
  // A primary whose relay has restarted still has the writers, and as a rule the longest log.
  if (record().primary == name_ && next.preferred.empty()) next.preferred = name_;
  return next;
}

bool Node::may_report(Time now) const {
  if (!record().primary.empty() || record().reports.contains(name_)) return false;
  if (engine_->durable() < engine_->last().number) return false;
  // A node on the small side of a partition could win every election, and open none.
  return with_majority(record().voters, reached(now, settings_.link_timeout), Empty::counted).has_value();
}

// This node, and the members whose state machines have answered it within that time.
Names Node::reached(Time now, Time within) const {
  Names names{name_};
  for (const auto& [name, peer] : record().peers) {
    if (links_.is_usable(name) && now - links_.last_answer(name) <= within) names.insert(name);
  }
  return names;
}

// Those voters, if most are among `present`. Failing that, they and the present members that offer to vote, if that makes it so.
// An empty one must get its copy before it votes: with one more lost disk, nobody could be elected.
std::optional<Names> Node::with_majority(Names voters, const Names& present, Empty empty) const {
  const auto is_present = [&](const Name& name) { return present.contains(name); };
  if (most_of(voters, is_present)) return voters;
  for (const Name& name : present) {
    if (name == name_ || record().peers.at(name).duty != Duty::vote) continue;
    const Stance& stance = links_.stance_of(name);
    if (stance.restless && (!stance.is_empty || empty == Empty::counted)) voters.insert(name);
  }
  return most_of(voters, is_present) ? std::optional(voters) : std::nullopt;
}

// Whether this was the primary, was restored with its memory, and then reused numbers. It can have sent none of
// those commits, so it is the other log that may hold confirmed ones.
bool Node::has_forked() const {
  const Point last = engine_->last();
  const auto differs = [&](const auto& each) {
    const Point& theirs = each.second.last == Point() ? each.second.lost_end : each.second.last;
    return theirs.term == last.term && theirs.number <= last.number && engine_->holds(theirs) == Holds::no;
  };
  return record().opener == name_ && std::ranges::any_of(record().reports, differs);
}

bool Node::may_take_office(Time now) const {
  const Names winners = this->winners();
  if (!winners.contains(name_) || run_.spent_term == record().term) return false;
  const Name& preferred = record().preferred;
  const bool preferred_may_win = record().voters.contains(preferred) &&
                                 (winners.contains(preferred) || !record().reports.contains(preferred));
  if (preferred == name_ || !preferred_may_win) return true;
  // One that answers is only slow. The wait for it still ends before any voter is restless.
  const bool answers = reached(now, settings_.silence).contains(preferred);
  return now - run_.promised_at >= (answers ? 3 * settings_.silence / 2 : settings_.silence / 2);
}

bool Node::wants_new_term(Time now) const {
  if (record().primary == name_) return true;  // in an earlier run
  // An election that only lacks reports would gain nothing from starting again.
  if (!is_restless(now) || (record().primary.empty() && winners().empty())) return false;
  Names restless = reached(now, settings_.link_timeout);
  std::erase_if(restless, [&](const Name& name) {
    return name != name_ &&
           (!links_.stance_of(name).restless || links_.stance_of(name).promise != run_.promise);
  });
  return with_majority(record().voters, restless, Empty::counted).has_value();
}

}  // namespace wharf::cluster
