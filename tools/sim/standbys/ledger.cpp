#include "standbys/ledger.h"

namespace wharf::sim {

Ledger::State Ledger::read_state(Snapshot& snapshot, Table table) const {
  const State state = std::stoull(snapshot.get(table, state_key).value_or("0"));
  if (state >= states_.size()) world_.violate("read state ", state, ", which nobody has written");
  return state;
}

Ledger::State Ledger::change(Transaction& transaction, Table table, uint64_t rows) {
  const State parent = read_state(transaction, table), state = states_.size();
  auto& model = states_.emplace_back(Rows{parent, states_[parent].rows}).rows;
  transaction.put(table, state_key, model[std::string(state_key)] = std::to_string(state));
  Random& random = world_.random;
  for (uint64_t left = random.between(1, rows); left > 0; --left) {
    const std::string key = concat("k", random.below(world_.plan.keys));
    if (random.one_in(4)) {
      model.erase(key);
      transaction.erase(table, key);
    } else {
      transaction.put(
          table, key,
          model[key] = concat(state, std::string(random.below(world_.plan.value_bytes_max), 'v')));
    }
  }
  return state;
}

Ledger::State Ledger::check_rows(Snapshot& snapshot, Table table) {
  const State state = read_state(snapshot, table);
  std::map<std::string, std::string> rows;
  for (const auto [key, value] : snapshot.scan(table)) rows.emplace(key, value);
  if (rows != states_[state].rows) world_.violate("the rows are not those of state ", state);
  return state;
}

bool Ledger::includes(State state, State earlier) const {
  while (state > earlier) state = states_[state].parent;
  return state == earlier;
}

void Ledger::note_seen(State state) {
  world_.trace("state ", state, " is seen");
  if (includes(newest_seen_, state)) return;
  if (!includes(state, newest_seen_))
    world_.violate("states ", state, " and ", newest_seen_, " were both seen, and neither follows the other");
  for (State step = state; step != newest_seen_; step = states_[step].parent) {
    if (states_[step].was_refused)
      world_.violate("the commit of state ", step, " was refused, and took effect");
  }
  newest_seen_ = state;
}

void Ledger::note_refused(State state) {
  if (state == 0) return;
  states_[state].was_refused = true;
  if (includes(newest_seen_, state))
    world_.violate("the commit of state ", state, " took effect, and was refused");
}

void Ledger::note_pages(CommitNumber number, uint64_t digest) {
  const auto [known, is_new] = page_digests_.emplace(number, digest);
  if (!is_new) world_.count("", "pages_compared");
  if (known->second != digest) world_.violate("two snapshots of commit ", number, " have different pages");
}

}  // namespace wharf::sim
