#include "txn/first_values.h"

namespace wharf::txn {

bool FirstValues::try_add(Workspace& workspace, const WriteSet& writes) {
  const std::hash<Bytes> hash;
  for (const auto& [table, written] : writes.tables()) {
    for (const auto& [key, write] : written.rows) {
      const auto [entry, is_first] = digests_.try_emplace({table, key});
      Digest& first = entry->second;
      const auto may_have_been = [&](Bytes value) {
        return first.size == value.size() && (!first.hash || first.hash == hash(value));
      };
      if (is_first) {
        const tree::Found found = find_committed(workspace.lane(), workspace.view().shape(table), key);
        if (found.value) first.size = found.value->size();
        if (found.value && !found.value->is_large()) first.hash = hash(found.value->local);
      } else if (write.kind == Write::Kind::erase ? !first.size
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
