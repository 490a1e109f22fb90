#include "host/glance.h"

#include <iomanip>

#include "api/state.h"
#include "files/quorum_file.h"
#include "log/node_record.h"
#include "shared/confirmed.h"
#include "tree/host_list_room.h"

namespace wharf::cluster {

std::string spelled_id(uint64_t database_id) {
  return concat(std::hex, std::setfill('0'), std::setw(16), database_id);
}

bool has_database_at(const std::filesystem::path& path) {
  const std::optional<platform::File> file =
      platform::File::open(platform::resolve_path(path.string()), platform::Access::read);
  return file && file->status().size != 0;
}

Glance glance_at(Database& database) {
  const Handle& handle = Database::State::engine_behind(database).handle();
  const Region& region = handle.log().region();
  const bool has_quorum_file = read_quorum_file(handle.files().path(), &handle.files().main()).has_value();
  const NodeRecord node = is_node(region) ? node_record(region) : NodeRecord();
  return {.is_member = has_quorum_file || node.settings.is_member(),
          .confirms_alone = !has_quorum_file && node.settings.has(NodeSettings::confirms_alone),
          .by_quorum = has_quorum_file || node.settings.has(NodeSettings::by_quorum),
          .is_half_copied = node.settings.has(NodeSettings::copying),
          .database = spelled_id(region.header().database_id),
          .term = node.settings.is_rewriting() ? 0 : node.term,
          .commit = confirmed(region).commit,
          .stored = node.settings.has(NodeSettings::copying) ? 0 : region->log.indexed.point().commit};
}

Glance glance_at(const std::filesystem::path& path) {
  Database database = Database::open(path, {.read_only = true, .local_reads = true});
  return glance_at(database);
}

std::string host_list_at(const std::filesystem::path& path) {
  const Database database = Database::open(path, {.read_only = true, .local_reads = true});
  const Handle::LanePtr lane = Database::State::engine_behind(database).handle().lane();
  lane->pin(Start::durable);
  return tree::read_host_list(*lane);
}

Glance glance_at_peer(const std::filesystem::path& path) {
  Glance glance = glance_at(path);
  if (glance.is_member) return glance;
  const platform::Path main = platform::resolve_path(path.string());
  if (const auto file = platform::File::open(main, platform::Access::read); file && claim_on(main, &*file))
    fail_in_hosts_place(main);
  fail(Errc::invalid_argument, path.string(),
       "is in no cluster. To make it a primary, run `wharf cluster init`; ",
       "a standby must start at a name that is free");
}

}  // namespace wharf::cluster
