#include "api/for_bindings.h"

#include "api/running_body.h"
#include "api/state.h"
#include "files/quorum_file.h"
#include "files/sqlite_neighbours.h"
#include "platform/process.h"

namespace wharf {

void check_interrupted(Database& database) {
  const Pager& pager = Database::State::engine_behind(database).pager();
  pager.deadline().check_interrupted(pager.path(), "long work to end");
}

bool should_create_database(const std::filesystem::path& path) {
  const platform::Path resolved = platform::resolve_path(path.native());
  check_may_create(resolved);
  return !try_make_up_for_set_aside(resolved);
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
