// Client::update_many. The history has one commit for each position, so members that share one are joined.
#include <algorithm>

#include "workload/client.h"

namespace wharf::sim {
namespace {

struct Refusal {};

bool writes(const Record* record) {
  return std::ranges::any_of(record->operations, [](const Operation& operation) {
    return operation.changes_rows() || operation.changes_tables();
  });
}

}  // namespace

// A member has no snapshot, since it also sees those before it. Its reads must hold where it is ordered.
void Client::update_many() {
  History& history = world_.history;
  Random& random = world_.random;
  const DeferringScope deferring(handle_, true);
  std::vector<Record*> members(random.between(2, 4));
  std::vector<Ticket> tickets;
  const auto run_body = [&](Transaction& transaction, size_t index) {
    if (members[index] != nullptr) history.end_commit(*members[index], Record::uncommitted);
    Record& record = history.begin(world_.scheduler.process().id, std::nullopt);
    members[index] = &record;
    world_.trace("T", record.id, " is member ", index, " of a batch");
    Writer writer(world_, keys_, transaction, record);
    random.one_in(6) ? bodies_.read(writer) : bodies_.read_and_write(writer, false);
    if (random.one_in(30)) throw Refusal();
    history.call_commit(record);
    world_.progress.commits(record, true);
    world_.progress.has_new_timeout();
  };
  const auto finish = [&](bool next_is_in_doubt) {
    for (size_t index = tickets.size(); index < members.size() && members[index] != nullptr; ++index) {
      const bool in_doubt =
          std::exchange(next_is_in_doubt, false) && members[index]->outcome == Record::undetermined;
      history.end_commit(*members[index], in_doubt ? Record::undetermined : Record::uncommitted);
    }
    note_batch(members, tickets);
  };
  try {
    const CallScope call(world_);
    database_.update_many(members.size(), run_body, tickets);
  } catch (const Refusal&) {
    finish(false);
    if (!tickets.empty()) history.acknowledge(tickets.back().position);
    return;
  } catch (const Error& error) {
    finish(error.code() == Errc::outcome_unknown);
    throw;
  }
  finish(false);
  world_.injector.at_commit();
  attempt_.asks_about_what_was_seen = !ticket_wrote_;
  if (!ticket_wrote_) attempt_.ticket_time = 0;
  note_number(tickets.back().position, database_.point_of(tickets.back()), false);
}

void Client::note_batch(std::span<Record* const> members, std::span<const Ticket> tickets) {
  Record* joint = nullptr;
  for (size_t index = 0; index < tickets.size(); ++index) {
    Record& member = *members[index];
    const Ticket ticket = tickets[index];
    if (index > 0 && writes(&member) && ticket.token == tickets[index - 1].token)
      world_.violate("member ", index, " of a batch wrote, and has no number of its own");
    if (joint != nullptr && joint->position == ticket.position) {
      joint->operations.insert(joint->operations.end(), member.operations.begin(), member.operations.end());
      world_.history.end_commit(member, Record::uncommitted);
    } else {
      joint = &member;
      world_.history.end_commit(member, Record::ordered, ticket.position);
      member.snapshot = ticket.position;  // unless one of them writes
      member.began = member.commit_ended;
      world_.ticket_times[ticket.position] = 1;
      world_.deferred_commits.push_back(joint);
    }
    if (writes(&member)) joint->snapshot.reset();
    joint->token = ticket.token;
    world_.trace("T", member.id, " is ordered at ", position_text(ticket.position));
    handle_.last_deferred = std::max(handle_.last_deferred, ticket.position);
    ticket_ = ticket;
    ticket_wrote_ = !joint->snapshot;
  }
}

}  // namespace wharf::sim
