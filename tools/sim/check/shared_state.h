// What a session's shared memory says at one instant. Reading it takes no step.
#pragma once

#include <cstdint>
#include <optional>

#include "machine/stored_file.h"

namespace wharf::sim {

// The bytes of log from the horizon to the head, less the generations that were skipped.
uint64_t backlog_bytes(const StoredFile& shared_file);

Position horizon_of(const StoredFile& shared_file);

// Of the log that the last reset passed, the bytes for which it had to write more than one slice.
uint64_t bytes_reset_at_once(const StoredFile& shared_file, const StoredFile& log_file);

// The process that is in an exclusive transaction, if any is.
std::optional<int> exclusive_holder(const StoredFile& shared_file);

}  // namespace wharf::sim
