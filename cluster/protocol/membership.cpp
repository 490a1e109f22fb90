#include "protocol/membership.h"

namespace wharf::cluster {
namespace {

// A host is sure as soon as it has a copy, though that may be minutes old. It would be dropped again before it had synced the new term.
bool may_be_taken_in(const Context& context, const Leader& leader, const Name& name) {
  return leader.is_ready(context, name) && !leader.is_far_behind(name);
}

Names wanted_voters(const Context& context, const Record& record, const Leader& leader) {
  Names voters;
  size_t candidates = 0;
  for (const auto& [name, peer] : record.peers) {
    if (peer.duty != Duty::vote) continue;
    ++candidates;
    if (record.voters.contains(name) || may_be_taken_in(context, leader, name)) voters.insert(name);
  }
  // An election after a restart may need every voter. So a dead one is dropped, if commits still need as many
  // disks without it: two of two in place of two of three.
  const size_t quorum = majority_of(candidates);
  for (const Name& name : record.voters) {
    const bool can_do_without_one = voters.size() > 1 && majority_of(voters.size() - 1) >= quorum;
    if (can_do_without_one && leader.absence_of(context, name) > context.settings.absence) voters.erase(name);
  }
  const bool is_too_few =
      voters.empty() || majority_of(voters.size()) < std::min(quorum, majority_of(record.voters.size()));
  return is_too_few ? record.voters : voters;
}

Names absent_voters(const Context& context, const Leader& leader) {
  Names names = leader.voters();
  std::erase_if(names, [&](const Name& name) {
    if (leader.uncounted().contains(name)) return may_be_taken_in(context, leader, name);
    return leader.absence_of(context, name) <= context.settings.absence;
  });
  return names;
}

}  // namespace

// One of four voters cannot be dropped, since two of the other three would be a quorum. While it counts, an election needs all three sure.
Names to_leave_uncounted(const Record& record, const Names& voters, const Names& absent) {
  Names names;
  if (!record.asks_extra_report(voters.size())) return names;
  for (const Name& name : absent) {
    if (voters.contains(name) && voters.size() - names.size() > majority_of(voters.size()))
      names.insert(name);
  }
  return names;
}

std::optional<Plan> plan_election(const Context& context, const Record& record, const Leader& leader,
                                  const Hints& hints) {
  Plan plan{context.self, wanted_voters(context, record, leader)};
  const auto is_ready = [&](const Name& name) { return leader.is_ready(context, name); };
  const auto is_sound = [&](const Name& name) {
    return is_ready(name) && !hints.failing_disks.contains(name);
  };
  const auto can_lead = [&](const Name& name) {
    return plan.voters.contains(name) && record.voters.contains(name) && is_ready(name) &&
           (is_sound(name) || !most_of(plan.voters, is_sound));
  };
  if (can_lead(record.preferred)) {
    plan.primary = record.preferred;
  } else if (!can_lead(context.self)) {
    const auto heir = std::ranges::find_if(plan.voters, can_lead);
    if (heir != plan.voters.end()) plan.primary = *heir;
  }
  plan.voters.insert(plan.primary);  // a leaving primary with no heir among the voters stays until it has one
  plan.uncounted = to_leave_uncounted(record, plan.voters, absent_voters(context, leader));

  if (plan.primary == context.self && plan.voters == record.voters && plan.uncounted == leader.uncounted())
    return std::nullopt;
  // A term that had to wait for a copy could not use a voter that came back meanwhile.
  const auto can_sync = [&](const Name& name) {
    return is_ready(name) && !leader.sends_copy_to(name, context.engine);
  };
  const auto would_report = [&](const Name& name) { return leader.would_report(context, name); };
  if (!most_of(record.voters, would_report) || !most_of(plan.voters, can_sync)) return std::nullopt;
  return plan;
}

}  // namespace wharf::cluster
