// What a session's shared memory says at one instant. Reading it takes no step.
#pragma once

#include <cstdint>
#include <optional>

#include "machine/stored_file.h"

namespace wharf::sim {

bool is_an_onlookers(const StoredFile& memory);  // which is private, and lags behind the session's
uint64_t head_of_log(const StoredFile& shared_file);
uint64_t durable_end_of_log(const StoredFile& shared_file);
// The latest in which the session has noted damage.
uint64_t start_of_doubted_generation(const StoredFile& shared_file);
// The bytes of log from the horizon to the head, less the generations that were skipped.
uint64_t backlog_bytes(const StoredFile& shared_file);

// The process that is in an exclusive transaction, if any is.
std::optional<int> exclusive_holder(const StoredFile& shared_file);
// Whether that process has announced a truncate, for which checkpoints wait.
bool is_truncating(const StoredFile& shared_file, int process);
// Nothing unless the node admits writes. It differs after any ban.
std::optional<std::pair<uint64_t, uint64_t>> open_gate(const StoredFile& shared_file);
// Whether a record that is ordered, and not yet durable, is staged in those bytes.
bool has_unflushed_record(const StoredFile& shared_file, uint64_t offset, uint64_t size);

}  // namespace wharf::sim
