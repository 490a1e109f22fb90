// The keys that a workspace's exclusive transactions keep reading.
//
// In a crowd, each turn begins with cold caches and with pages that others have changed, and everyone waits while it
// catches up. So one whose turn is near reads these keys ahead of it (journal/sqlite-turn.md). They are only a hint.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "wharf/wharf.h"

namespace wharf::txn {

class UsualKeys {
 public:
  void note(Table table, Bytes key) {
    if (!places_.empty() && key.size() <= key_bytes_max) vote_for(table, key);
  }
  // Until `visit` returns false. Keys are noted only from the first call on, so a lone writer pays nothing.
  void for_each(const std::function<bool(Table, Bytes)>& visit);
  void forget() { places_.assign(places_.size(), {}); }

 private:
  static constexpr size_t key_bytes_max = 54;

  // Of the keys that share a place, one that is read more often than all the others together keeps it.
  struct Place {
    Table table;
    uint8_t votes = 0;
    uint8_t key_bytes = 0;
    std::array<char, key_bytes_max> key_room{};

    Bytes key() const { return {key_room.data(), key_bytes}; }
  };

  void vote_for(Table table, Bytes key);

  std::vector<Place> places_;
};

}  // namespace wharf::txn
