#include "txn/first_values.h"

namespace wharf::txn {

FirstValues::Digest FirstValues::look_up(Workspace& workspace, uint64_t table, Bytes key) {
  const Shape& shape = workspace.view().shape(table);
  Lane& lane = workspace.lane();
  const tree::Found found = lane.beneath_draft([&] { return find_committed(lane, shape, key); });
  Digest digest;
  if (found.value) digest.size = found.value->size();
  if (found.value && !found.value->is_large()) digest.hash = std::hash<Bytes>()(found.value->local);
  return digest;
}

bool FirstValues::try_add(Workspace& workspace, const WriteSet& writes) {
  for (const auto& [table, written] : writes.tables()) {
    for (const auto& [key, write] : written.rows) {
      const auto [entry, is_first] = digests_.try_emplace({table, key});
      if (is_first) continue;
      if (!entry->second) entry->second = look_up(workspace, table, key);
      const Digest first = entry->second.value();
      const auto may_have_been = [&](Bytes value) {
        return first.size == value.size() && (!first.hash || first.hash == std::hash<Bytes>()(value));
      };
      if (write.kind == Write::Kind::erase ? !first.size
          : write.kind == Write::Kind::put
              ? may_have_been(write.value)
              : may_have_been(workspace.sum(table, key, write.amount, std::nullopt).bytes())) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace wharf::txn
