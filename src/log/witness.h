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

// How far the handles of a session can see. A commit is on the disk, and in the Witness, a moment before they can, or longer if its
// flusher is paused. An onlooker confirms no later commit, since an ordinary snapshot that began afterwards might lack it.
struct Published {
  static constexpr uint32_t offset = 48;  // in the note

  CommitNumber commit{};
  uint64_t durable_in = 0;  // as in FlushState
};

// For a flusher, before its first write to that log and after it has raised `durable`. Returns `durable_in`.
uint64_t write_published(const Region& region, platform::StartWriter& note);
void mend_published(const Region& region,
                    const platform::File& note);  // if a flusher has died before it wrote that

// These are for a flusher, after it has raised `synced` and before it raises `durable`. The first is false if `write` fails.
bool note_synced_end(const Region& region, const std::function<void(LogPosition)>& write);
void write_witness(const Region& region, platform::StartWriter& note);  // at the start of the file

}  // namespace wharf
