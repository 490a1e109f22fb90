// What a standby sends to its primary's Applier.
#include "api/state.h"
#include "targets.h"
#include "txn/forward/link.h"
#include "txn/forward/messages.h"
#include "txn/forward/request.h"
#include "txn/forward_tables.h"
#include "txn/locks/lock.h"
#include "wharf/feed.h"
#include "wharf/operations.h"

namespace wharf::fuzz {
namespace {

using namespace txn::forward;

constexpr DigestKey key{1, 2};
constexpr int requests = 40;

std::string sound_request(txn::Engine& engine, Mutator& mutator) {
  RequestWriter request(key, "label");
  const txn::Engine::WorkspacePtr workspace = engine.workspace();
  for (uint64_t members = 1 + mutator.below(2); members > 0; --members) {
    workspace->begin(txn::Mode::writing, Start::ordered);
    const auto any_key = [&] { return std::to_string(mutator.below(50)); };
    const Table table = workspace->create_table("rows");
    workspace->get(table, any_key());
    if (mutator.one_in(3)) txn::WorkspaceCursor(*workspace, table, {}).seek(any_key());
    if (mutator.one_in(5)) workspace->table_names();
    if (mutator.one_in(5)) workspace->erase(table, Range{any_key(), any_key()});
    if (mutator.one_in(5)) workspace->drop_table(workspace->create_table("other"));
    if (mutator.one_in(3)) workspace->put(workspace->create_table("other"), any_key(), "");
    if (mutator.one_in(9)) workspace->erase(workspace->create_table(txn::channels_table), Range());
    workspace->add(table, "sum", 1);
    workspace->put(table, any_key(), std::string(mutator.below(2000), 'v'));
    request.add_reads(*workspace);
    request.add_writes(*workspace);
  }
  return std::string(request.bytes());
}

// Mostly it is spoilt under its checksum.
std::vector<std::string> spoilt_messages(txn::Engine& engine, Mutator& mutator, uint64_t number) {
  std::string request = sound_request(engine, mutator);
  if (!mutator.one_in(4)) mutator.rewrite(request);
  const auto slot = static_cast<uint32_t>(mutator.below(4));
  const Terms terms{.rerun = static_cast<int64_t>(mutator.below(2)),
                    .lock = mutator.one_in(9) ? number - 1 : 0};
  txn::forward::Part part{
      number, slot, checksum_of_request(request), 0, static_cast<uint32_t>(request.size()), terms};
  std::vector<std::string> messages;
  if (terms.lock != 0) messages.push_back(message_of(Lock{terms.lock, slot + 4, 0}));
  if (mutator.one_in(2)) {
    const txn::forward::Wants wants{number, slot, static_cast<uint16_t>(mutator.below(32)), 1,
                                    mutator.below(600)};
    std::string locks = pack(uint32_t{3});
    for (uint64_t count = mutator.below(4); count > 0; --count) {
      const txn::Lock lock =
          txn::Lock::of_key(2 + mutator.below(3), pack(mutator.below(3)), txn::Lock::Mode::sole);
      locks.append(reinterpret_cast<const char*>(&lock), sizeof lock);
    }
    if (mutator.one_in(2)) mutator.rewrite(locks);
    messages.push_back(message_of(wants, locks));
    if (mutator.one_in(3)) messages.push_back(message_of(txn::forward::Release{mutator.below(600)}));
  }
  for (const size_t room = 200 + mutator.below(4000); part.offset < part.total; part.offset += room)
    messages.push_back(message_of(part, Bytes(request).substr(part.offset, room)));
  messages.push_back(mutator.one_in(2) ? message_of(Barrier{number}) : message_of(Unlock{terms.lock}));
  if (mutator.one_in(5)) mutator.rewrite(messages[mutator.below(messages.size())]);
  return messages;
}

}  // namespace

bool fuzz_request(const Samples& /*samples*/, Mutator& mutator, const std::string& folder) {
  Database database = Database::open(folder + "/db", {.geometry = Geometry::tiny()});
  database.table("rows");
  if (mutator.one_in(2)) enable_feed(database);
  txn::Engine& engine = Database::State::engine_behind(database);
  bool has_committed = false;
  const auto note = [&](const std::string& message) {
    if (message.starts_with(static_cast<char>(MessageKind::verdict)))
      has_committed |= load<Verdict>(&message[1]).committed != 0;
  };
  std::optional<Applier> applier;
  for (int number = 2; number <= 2 * requests; number += 2) {
    if (!applier)
      applier.emplace(engine, "host", note).apply(std::vector{message_of(txn::forward::Opening{1, 1, key})});
    for (const std::string& message : spoilt_messages(engine, mutator, number)) {
      if (!caught([&] { applier.value().apply({&message, 1}); }, Errc::invalid_argument)) continue;
      applier.reset();
      break;
    }
    if (applier && mutator.one_in(2)) applier->apply(std::vector{message_of(Unlock{number - 1U})});
    if (ExclusiveGate::holder(engine.handle().log().region())) applier.reset();
  }
  applier.reset();
  database.update(
      [](Transaction& transaction) { transaction.put(transaction.create_table("after"), "", ""); });
  if (!check(database).damage.empty()) throw std::logic_error("a request has damaged the database");
  return has_committed;
}

}  // namespace wharf::fuzz
