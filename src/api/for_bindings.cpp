#include "api/for_bindings.h"

#include "api/running_body.h"
#include "api/state.h"
#include "files/file_header.h"
#include "files/quorum_file.h"
#include "files/sqlite_neighbours.h"
#include "handle/standby.h"
#include "platform/process.h"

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

}  // namespace wharf
