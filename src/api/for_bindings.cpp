#include "api/for_bindings.h"

#include "api/running_body.h"
#include "api/state.h"
#include "commit/exclusive_gate.h"
#include "files/file_header.h"
#include "files/quorum_file.h"
#include "files/sqlite_neighbours.h"
#include "handle/standby.h"
#include "platform/process.h"
#include "shared/confirmed.h"
#include "txn/forward/outbox.h"

namespace wharf {

void check_interrupted(Database& database) {
  const Handle& handle = Database::State::engine_behind(database).handle();
  handle.deadline().check_interrupted(handle.path(), "long work to end");
}

bool should_create_database(const std::filesystem::path& path) {
  const platform::Path resolved = platform::resolve_path(path.native());
  check_may_create(resolved);
  return !try_make_up_for_set_aside(resolved);
}

bool may_be_database(uint64_t file_bytes, const std::array<char, 16>& start) {
  return may_be_database(file_bytes, ByteSpan(start));
}

bool is_whole_without_log(Database& database) {
  const FileSet& files = Database::State::engine_behind(database).handle().files();
  return !read_file_header(files.main_reader()).value().needs_log();
}

// Even a local snapshot may wait for the cluster's word on the host's last commits.
Snapshot snapshot_needing_no_host(Database& database) {
  return database.snapshot(Freshness::at_least(Ticket()));
}

Snapshot snapshot_for_open(Database& database) {
  const bool reads_locally = Database::State::engine_behind(database).handle().options().local_reads;
  return reads_locally ? snapshot_needing_no_host(database) : database.snapshot();
}

Role presumed_role(Database& database) {
  return role_of(Database::State::engine_behind(database).handle().log()).role;
}

uint64_t skip_upkeep(Database& database, uint64_t commit) {
  return Database::State::engine_behind(database).cleanup().skip_chunks(commit);
}

bool has_exclusive_transaction(Database& database) {
  return ExclusiveGate::holder(Database::State::engine_behind(database).handle().log().region()).has_value();
}

uint32_t exclusive_transactions_begun(Database& database) {
  return Database::State::engine_behind(database).handle().log().region()->gate.takings.load();
}

void give_up_tentative_transaction(Database& database) {
  ExclusiveGate::evict_own_tentative(Database::State::engine_behind(database).handle().log().region());
}

bool keeps_others_out(const Transaction& transaction) {
  txn::Workspace& workspace = *Snapshot::State::behind(transaction)->workspace;
  if (const Atomic<uint64_t>* const lock = workspace.forwarding().lock) return lock->load() != 0;
  return ExclusiveGate::holder(workspace.handle().log().region()) == workspace.lane().slot();
}

bool set_flag(const Snapshot& snapshot, bool is_flagged) {
  const std::shared_ptr<Snapshot::State>& state = Snapshot::State::behind(snapshot);
  if (!state || !state->open || state->engine->inherited()) return false;
  const Handle& handle = state->engine->handle();
  if (handle.files().lookout() != nullptr) return false;
  const Region& region = handle.log().region();
  Slot& slot = region->slots[state->workspace->lane().slot()];
  if (slot.owner.load() != region.incarnation()) return false;
  slot.flagged_by.store(is_flagged ? region.incarnation() : 0);
  return true;
}

bool has_flagged_snapshot(Database& database) {
  const Region& region = Database::State::engine_behind(database).handle().log().region();
  bool is_found = false;
  region.for_each_live(
      &Slot::flagged_by, [](Incarnation) { return true; },
      [&](Incarnation flagger, const Slot& slot) { is_found |= flagger == slot.owner.load(); });
  return is_found;
}

bool awaits_quorum(Database& database) {
  const Region& region = Database::State::engine_behind(database).handle().log().region();
  return is_in_quorum(region) && has_tail(region);
}

bool forwards_writes(Database& database) {
  return txn::forward::is_allowed(Database::State::engine_behind(database).handle().log().region());
}

bool is_quorum_member(Database& database) {
  return is_in_quorum(Database::State::engine_behind(database).handle().log().region());
}

bool has_local_reads(Database& database) {
  return Database::State::engine_behind(database).handle().options().local_reads;
}

bool is_taking_copy(Database& database) {
  return Database::State::engine_behind(database).handle().is_being_rewritten();
}

std::shared_ptr<void> enter_lent_body(Database& database, bool is_rerun) {
  return std::make_shared<RunningBody>(Database::State::engine_behind(database), is_rerun);
}

bool is_in_body(Database& database) {
  return is_inside_update(Database::State::engine_behind(database));
}

bool may_make_unusual_calls() {
  return !platform::has_call_filter();
}

uint64_t usable_memory_bytes() {
  return platform::memory_limit();
}

}  // namespace wharf
