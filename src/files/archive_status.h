// What archivers say of themselves, in a small file beside the database for each place. So monitoring can read it when
// the place cannot be reached, and sees the lag grow when an archiver has died or hangs. The last close after a compaction reads
// them too, since it must not remove commits that an archive lacks.
#pragma once

#include "log/record.h"
#include "platform/file.h"
#include "wharf/stats.h"

namespace wharf::archive {

struct Status {
  struct Figures {
    uint64_t checksum = 0;
    RecordTime reached = 0;  // the archive has every commit that was confirmed before this
    Point last;
    RecordTime base_time = 0;  // 0 unless `last` can be restored
    RecordTime error_time = 0;
    uint64_t is_failing = 0;  // 1 if the work that met that error has not succeeded since
    uint64_t errors = 0;
    uint64_t gaps = 0;
    uint64_t bytes_written = 0;
    uint64_t place_bytes = 0;
    uint64_t error_bytes = 0;
  } figures;
  std::string place;
  std::string last_error;
};

// None syncs, and a file that a crash has damaged counts as none. The paths must have been resolved.
void write_status(const platform::File& database, Status status);
std::vector<Status> read_statuses(const platform::Path& database);
// Of one place, or of all. It returns how many there were.
size_t remove_statuses(const platform::Path& database, const std::optional<std::string>& place);

}  // namespace wharf::archive
