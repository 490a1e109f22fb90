#include "host/glance.h"

#include <iomanip>

#include "api/state.h"
#include "log/node_record.h"
#include "shared/confirmed.h"

namespace wharf::cluster {

Glance glance_at(Database& database) {
  const Region& region = Database::State::engine_behind(database).pager().log().region();
  const NodeRecord node = is_node(region) ? node_record(region) : NodeRecord();
  return {.is_member = node.settings.has(NodeSettings::is_node) && !node.settings.has(NodeSettings::has_left),
          .confirms_alone = node.settings.has(NodeSettings::confirms_alone),
          .by_quorum = node.settings.has(NodeSettings::by_quorum),
          .is_half_copied = node.settings.has(NodeSettings::copying),
          .database = concat(std::hex, std::setfill('0'), std::setw(16), region.header().database_id),
          .epoch = node.settings.is_rewriting() ? 0 : node.epoch,
          .commit = confirmed(region).commit};
}

Glance glance_at_member(const std::filesystem::path& path) {
  Database database = Database::open(path, {.read_only = true, .local_reads = true});
  Glance glance = glance_at(database);
  if (!glance.is_member)
    fail(Errc::invalid_argument, path.string(),
         "is in no cluster. To make it a primary, run `wharf cluster init`; ",
         "a standby must start at a name that is free");
  return glance;
}

}  // namespace wharf::cluster
