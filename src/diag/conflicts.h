// The list of the keys that conflict most. It is the only part of diag/state.h that holds keys.
#pragma once

#include <functional>

#include "diag/recorder.h"
#include "diag/state.h"

namespace wharf::diag {

struct Site {
  ConflictNote::Kind kind = ConflictNote::Kind::list_of_tables;
  uint64_t table = 0;
  std::string_view key{};
};

// `table_name` is called only now and then.
void count_conflict(const Recorder& recorder, const Site& site,
                    const std::function<std::string()>& table_name);

// A loser cannot tell whose commit it lost to. So writers say, of a sample of their keys, which are in the list.
void note_writer(const Recorder& recorder, uint64_t table, std::string_view key);

// Leaves nothing of any key, not even a hash, since some may have been erased.
void forget_keys(const Recorder& recorder);

}  // namespace wharf::diag
