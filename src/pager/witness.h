// What the last session left in the "-shm" file about its log. It may lag behind the log, but is never ahead.
#pragma once

#include "base/checksum.h"
#include "pager/file_header.h"
#include "shared/layout.h"

namespace wharf {

struct Witness {
  static Witness read(const std::string& main_path) {
    Witness witness;
    const auto file = platform::File::open(main_path + "-shm", platform::Access::read);
    if (file) file->read(offsetof(SharedState, durable), mutable_bytes_of(witness));
    return witness;
  }

  static uint64_t log_run(uint64_t database_id, Position floor) {
    return checksum(bytes_of(floor), database_id);
  }

  // Whether that file's log once reached past `end`.
  bool saw_more(const FileHeader& file, Position end) const {
    return file.needs_log() && durable_in == log_run(file.identity.database_id, file.floor()) &&
           durable > end;
  }

  Position durable = 0;
  uint64_t durable_in = 0;
};
static_assert(offsetof(SharedState, durable_in) - offsetof(SharedState, durable) ==
              offsetof(Witness, durable_in));

}  // namespace wharf
