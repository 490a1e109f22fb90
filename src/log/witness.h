// How far a log had got, as its flushers leave it in a small file of its own (files/note_file.h).
//
// That is never synced, so it outlives a kill and may not outlive a power cut. It may lag behind the log, but is never
// ahead. Only a recovery reads it, and refuses a log that ends sooner: one that was cut short, or is an older copy.
#pragma once

#include <functional>

#include "platform/start_writer.h"
#include "shared/region.h"

namespace wharf {

struct Witness {
  LogPosition durable{};
  uint64_t durable_in = 0;  // as in FlushState
};

// These are for a flusher, after it has raised `synced` and before it raises `durable`. The first is false if `write` fails.
bool note_synced_end(const Region& region, const std::function<void(LogPosition)>& write);
void write_witness(const Region& region, platform::StartWriter& note);  // at the start of the file

}  // namespace wharf
