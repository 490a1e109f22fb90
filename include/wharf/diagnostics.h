// What a database's processes are waiting for, and whose doing that is. docs/guide/monitoring.md explains each figure.
//
// It covers all processes, from the first open until the last close. "Recent" means the last 10 to 20 seconds.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "wharf/wharf.h"

namespace wharf {

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

// How long write transactions took, from their beginning until they were durable or had failed. All the runs of an
// update's body are in one wait.
struct CommitWaits {
  struct Bucket {
    std::chrono::nanoseconds up_to{};
    uint64_t count = 0;  // of the waits that were no longer, so it includes the earlier buckets
  };
  struct Share {
    // "body", "lost_attempts", "priority", "exclusive", "log_room", "ordering", "large", "flush" or "quorum"
    std::string phase;
    std::chrono::nanoseconds time{};
  };

  uint64_t count = 0;
  std::chrono::nanoseconds total{};
  std::vector<Bucket> buckets;  // from 10 microseconds to 100 seconds
  std::vector<Share> phases;    // which add up to the total
};

// A write transaction that is under way, or a deferred commit that is not yet confirmed.
struct OpenTransaction {
  HandleInfo handle;
  std::string phase;
  std::chrono::nanoseconds age{};
  std::chrono::nanoseconds time_in_phase{};
  bool large = false;  // too large for one record of the log, so it is written aside and then merged
  bool exclusive = false;
  uint64_t conflicts = 0;
  uint64_t rows = 0;  // that it writes. This and the next are known once it has tried to commit
  uint64_t bytes = 0;
  std::optional<HandleInfo> waits_for{};
};

// A key or a range that transactions read, and that another commit then changed.
struct ConflictSite {
  std::optional<std::string> table{};  // absent if tables were created or dropped
  std::string key{};                   // its first 126 bytes at most
  bool key_is_cut = false;
  bool is_range = false;   // which a scan read, from `key` on
  uint64_t conflicts = 0;  // since it entered the list, which keeps the busiest
  uint64_t recent_conflicts = 0;
  WallTime last_time{};
  HandleInfo loser{};                  // one that lost lately
  std::optional<HandleInfo> writer{};  // one that wrote the key lately
};

// A handle for which others waited 5 ms or more at a time.
struct HoldUp {
  HandleInfo holder;
  std::string phase;  // in which they waited: "priority" or "exclusive"
  uint64_t waits = 0;
  std::chrono::nanoseconds total{};
  std::chrono::nanoseconds recent_total{};
  WallTime last_time{};
};

// A handle whose transactions were large, or had a body of 10 ms or more. All but `count` are of one of its slowest lately.
struct SlowTransaction {
  HandleInfo handle;
  uint64_t count = 0;
  WallTime time{};  // of its end
  std::chrono::nanoseconds duration{};
  std::chrono::nanoseconds longest_body{};
  bool large = false;
  bool exclusive = false;
  uint64_t conflicts = 0;
  uint64_t rows = 0;
  uint64_t bytes = 0;
};

// All errors of one name. docs/guide/troubleshooting.md explains each name. The last three members are of the last error.
struct RecordedError {
  std::string name;
  uint64_t count = 0;
  WallTime last_time{};
  std::string message{};
  HandleInfo handle{};
};

// What the rest of a diagnosis shows to be wrong now, or to have been in the last minute.
struct Trouble {
  std::string cause;    // such as "hot_key". docs/guide/troubleshooting.md has a section for each
  std::string summary;  // neither this nor the advice holds any text from users
  std::string advice;
  std::optional<HandleInfo> handle{};  // whose doing it is, or else one that met it
  std::optional<std::string> table{};
  std::optional<std::string> key{};
};

struct Diagnosis {
  WallTime time{};
  std::vector<Trouble> troubles;  // the gravest first
  CommitWaits waits;
  CommitWaits recent_waits;
  std::vector<OpenTransaction> transactions;       // the oldest first
  std::vector<ConflictSite> conflicts;             // by recent conflicts, then by all
  std::vector<HoldUp> hold_ups;                    // by recent time, then by all
  std::vector<SlowTransaction> slow_transactions;  // the longest first
  std::vector<RecordedError> errors;               // the latest first
  std::vector<Attachment> handles;                 // the oldest snapshot first
  uint32_t own_handle = 0;                         // the number of the caller's
};

// It waits for nobody and reads nothing from the disk, so it works while the database is stuck. It holds keys, so show
// it only to those who may read the database.
[[nodiscard]] WHARF_API Diagnosis diagnose(Database& database);

// Names a handle as errors and `wharf stat` do: "billing 4.2" python3[1] on 4f1c09a2. Its texts are not escaped.
[[nodiscard]] WHARF_API std::string describe(const HandleInfo& handle);

// The bytes of memory that this process may use: the machine's, or the lowest limit of its control groups. It is for sizing
// caches, and reads several of the kernel's files at each call.
[[nodiscard]] WHARF_API uint64_t memory_limit();

struct TableSize {
  std::string name;
  uint64_t rows = 0;
  uint64_t bytes = 0;    // of its pages, with their free room
  bool exact = true;     // else both are estimates
  bool damaged = false;  // some page could not be read, and both are 0
};

enum class Counting {
  sampled,  // reads about 2,000 pages of a table at most. Small tables come out exact
  exact,    // reads all of every table, but for its large values
};

// By name, as of one snapshot.
[[nodiscard]] WHARF_API std::vector<TableSize> table_sizes(Database& database,
                                                           Counting counting = Counting::sampled);

}  // namespace wharf
