#include "host/capacity.h"

#include "checkpoint/quorum_room.h"

namespace wharf::cluster {
namespace {

// The most pages that enough other voters have room for, to make a majority with this host. One that is away counts only if
// too few are here. 0 if none has told.
uint32_t pages_of_majority(const Names& voters, const Relay& relay) {
  using Told = std::pair<bool, uint32_t>;  // whether it is here, and its pages
  std::vector<Told> told;
  for (const auto& [name, capacity] : relay.capacities()) {
    if (voters.contains(name) && capacity.pages != 0)
      told.emplace_back(relay.listens_to(name), capacity.pages);
  }
  std::ranges::sort(told, std::greater());
  told.resize(std::min(majority_of(voters.size()) - 1, told.size()));
  return told.empty() ? 0 : std::ranges::min(told, {}, &Told::second).second;
}

}  // namespace

void tend_capacity(const RealEngine& engine, Relay& relay) {
  const Record* record = relay.record();
  if (record == nullptr) return;
  if (!engine.has_database()) return relay.share(Capacity());
  const Region& region = engine.handle().log().region();
  region->node.quorum_pages_max.set(pages_of_majority(record->voters, relay));
  const PageId before = relay.capacity().pages;
  relay.share(Capacity{pages_that_fit(region, engine.handle().files(), before == 0 ? UINT32_MAX : before)});
}

}  // namespace wharf::cluster
