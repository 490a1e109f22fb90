#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace wharf {

// A place in the one global commit order. Later commits have larger positions, across all reopenings.
using Position = uint64_t;

// Names one commit, and the state that it left, for good. A database numbers its commits from 1, and uses a number again
// only if that commit was lost: in a crash before it was durable, or when an older copy was put back. The later commit
// then has another epoch.
struct Point {
  uint64_t epoch = 0;  // random. It can differ from one commit to the next
  uint64_t number = 0;
  bool operator==(const Point&) const = default;
};

enum class Role {
  lone,     // it belongs to no cluster
  primary,  // it takes writes
  standby,  // it takes none. So is a node during an election, one that its relay has yet to open, and a quorum's primary that no majority answers
};

struct RoleInfo {
  Role role = Role::lone;
  uint64_t epoch = 0;      // counts the cluster's primaries, as of this node's last commit
  bool by_quorum = false;  // commits wait for a majority of the nodes
  // The rest is what this node's relay last heard, and is empty if it has heard nothing.
  std::string primary_address{};
  uint64_t lag_commits = 0;  // which the primary had confirmed, and this standby has not
  std::optional<std::chrono::nanoseconds> primary_silence{};  // on a standby, the time since then
};

// Who has a handle. The three texts are whatever that process chose, and need not be UTF-8.
struct HandleInfo {
  uint32_t number = 0;  // no other handle has it, until all have closed. 0 stands for all onlookers
  int process_id = 0;   // as that process sees itself, which in a container is often 1
  int local_process_id =
      0;  // the caller's id for that process, or 0 if it cannot see it or the handle is not open
  std::string program;
  std::string host;   // a container has its own name
  std::string label;  // Options::label
  bool open = false;
};

// One open handle.
struct Attachment : HandleInfo {
  std::vector<std::string> roles;  // any of "committer", "flusher", "checkpointer", "exclusive"
  uint32_t snapshots = 0;          // open snapshots and transactions
  Position oldest_snapshot = 0;
  std::chrono::nanoseconds oldest_snapshot_age{0};
  uint64_t retained_bytes =
      0;                 // of old versions that its oldest snapshot keeps; estimated if another is older
  uint64_t commits = 0;  // this handle's
  uint64_t conflicts = 0;
};

// The state of the whole database, over all processes. Counts start when the first opener opens it.
struct Stats {
  Position ordered = 0;  // end of the log
  Position durable = 0;
  Position horizon = 0;  // everything before this is in the main file
  uint64_t generation = 0;

  uint64_t commits = 0;
  uint64_t conflicts = 0;
  uint64_t commit_wait_ns = 0;  // summed over commits, from ordered to durable
  uint64_t flushes = 0;
  uint64_t flush_ns = 0;         // summed over flushes
  uint64_t longest_sync_ns = 0;  // of the log; includes any time that the syncing process was stopped
  uint64_t log_resets = 0;
  uint64_t checkpointed_pages = 0;
  // Checkpoints' reads of the main file that failed or gave wrong bytes, if only once. What they could not read
  // is left as it is. Above 0, check the database and its disk.
  uint64_t damaged_reads = 0;
  uint64_t commit_takeovers = 0;
  uint64_t flush_takeovers = 0;
  uint64_t checkpoint_takeovers = 0;

  uint64_t backlog_bytes = 0;  // log after the horizon
  uint64_t main_file_bytes = 0;
  uint64_t log_file_bytes = 0;
  uint64_t retained_bytes = 0;

  // Segments of the log in which one copy was found damaged or unreadable, and the other made up for it. Nothing was
  // lost, but above 0, check the disk.
  uint64_t log_repairs = 0;
  // Places past the log's end at which the recovery could read only one copy. If the other was damaged as well, commits
  // from the last two seconds before a power cut may have been lost.
  uint64_t log_doubts = 0;
  // Handles that could not open or create the file "-note", and flushes that could not write it. Commits are as durable
  // without it. But after a crash, a log that lacks the last of them could then pass for whole.
  uint64_t note_failures = 0;

  // For a node of a cluster. Elsewhere the first is `durable`, and the others are 0.
  Position confirmed = 0;       // snapshots go no further
  uint64_t lag_commits = 0;     // as in RoleInfo
  uint64_t kept_log_bytes = 0;  // of the log's file, which only standbys need

  // wharf/diagnostics.h gives the last message of each kind, and whose handle met it.
  uint64_t busy_errors = 0;       // that callers got
  uint64_t unknown_outcomes = 0;  // the same
  uint64_t failed_syncs = 0;      // by the disk, whether or not a caller heard of it
  uint64_t failed_writes = 0;     // the same. A lack of room does not count
  uint64_t failed_reads = 0;
  uint64_t background_errors = 0;  // any other, in work that no caller waits for
};

}  // namespace wharf
