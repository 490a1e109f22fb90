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
  uint64_t last_digest = 0;    // of the history that ends with `figures.last`. Releases before 0.7 leave it 0
  uint64_t database_id = 0;    // of the database that it describes. Releases before 0.9 leave it 0
  bool is_unreadable = false;  // then `place` is the name of its file, and nothing else is known
};

// An archiver's hold on its status. While that lasts, the status cannot be forgotten.
class StatusFile {
 public:
  explicit StatusFile(const platform::File& database) : database_(database) {}

  // Only the first write is synced. A crash may then leave an older status, which counts as behind, but does leave one.
  void write(Status status);

 private:
  const platform::File& database_;
  std::optional<platform::File> file_;
  uint64_t rights_ = 0;  // a digest of the database's, when the file last got them
};

// The paths must have been resolved.
std::vector<Status> read_statuses(const platform::Path& database);

// As far as this user may. An archiver does so for its own.
void renew_rights_of_statuses(const platform::File& database);

struct LogEnd {
  CommitNumber last = 0;
  uint64_t digest = 0;
  bool is_members =
      false;  // any other keeps its log only for an archive, so with no status it cannot tell what that needs
};
struct Lag {
  std::string place;  // empty if the status is missing
  bool has_archiver = false;
};
// An archive for which the last close would keep the log. One that no archiver is at work on comes first.
// With `enough_at_work`, one whose archiver is at work passes once it has that commit, since it will store the rest before it stops.
std::optional<Lag> find_lag(const platform::Path& database, const LogEnd& end,
                            std::optional<CommitNumber> enough_at_work = {});

// Of one place, or of all. It returns how many there were. Errc::busy, with none removed, if an archiver holds one.
size_t remove_statuses(const platform::Path& database, const std::optional<std::string>& place);

}  // namespace wharf::archive
