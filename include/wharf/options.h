#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>

namespace wharf {

// Sizes inside the engine. The defaults suit every use; tests shrink them to make rare paths common.
struct Geometry {
  // Fixed when the database is created. Both are powers of two. Pages of 2,048 bytes gave 32 readers about a
  // fifth more gets, but they shorten the longest key, so choose them only for small rows (journal/page-size.md).
  uint32_t page_bytes = 4096;        // 512 to 16,384
  uint32_t segment_bytes = 4 << 20;  // 32 pages to 4 MiB
  // Fixed by the first opener, until the last one has closed.
  uint32_t index_buckets = 1 << 20;  // a power of two; a recovery keeps the one that it finds
  // The log that one checkpoint covers: at most a quarter of its cap, and down to 3/16 of this if the database
  // is smaller.
  uint64_t checkpoint_bytes = 128 << 20;
  // For this handle.
  uint32_t cache_pages = 1024;  // private cache of each concurrent transaction

  // Small enough for a few dozen commits to fill a generation and force a reset.
  static constexpr Geometry tiny() { return {1024, 64 << 10, 16, (128 << 10) / 3, 8}; }
};

struct Options {
  bool create = true;      // create the database if the path does not exist
  bool read_only = false;  // refuse writes; never creates

  // The longest that one call waits, in all: for an opener's recovery, priority, an exclusive transaction,
  // log space or a flush. The call's own work does not count. An ordered commit gets at least half of this
  // for its flush.
  std::chrono::nanoseconds timeout = std::chrono::seconds(10);
  // If set, asked at least every 100 ms of a wait, on the waiting thread. True ends the wait with
  // Errc::interrupted, or Errc::outcome_unknown once a commit is ordered.
  std::function<bool()> interrupted;

  // Fixed by the first opener until the last has closed.
  // Commits slow down, then wait, to stay below it. Each paused writer may add a segment.
  // It limits the log's file, which holds two copies of each segment.
  uint64_t log_bytes_max = uint64_t{1} << 30;
  // This handle's snapshots may expire once old versions take this much of the main file. A read-only handle that keeps
  // the default has the largest limit of the handles that are open.
  uint64_t retained_bytes_max = uint64_t{16} << 30;

  Geometry geometry;

  // Lets a database lie on a network or FUSE file system. It is off because hosts do not share memory, and would
  // overwrite each other's commits. Turn it on only if every process that ever has the database open at once is
  // on one host and uses one mount (journal/library-not-cluster.md).
  bool allow_network_file_system = false;
  // Lets a read-only first opener go on when the disk has no room for the side files, rather than fail with
  // Errc::no_space. It is off because the handle then stays an onlooker (docs/guide/onlookers.md), whose snapshots are slower and
  // settle no commit in doubt. So turn it on in reports and backups (journal/readers-without-write-access.md).
  bool read_alone_if_full = false;
  // Handles pass the shared memory to each other through a local socket beside the database. Turn this off in a
  // sandbox that forbids sockets. The handle then gets the memory through /proc, so only from a process of the same
  // user, or any if it is root, and in the same PID namespace. It passes it on in that way too.
  bool use_socket = true;

  // In a cluster, lets this handle's snapshots and backups be Freshness::local unless they ask for more. That
  // saves a round trip, and works on a node that is cut off. It is off because their answers may be out of date, so turn it on
  // only for reports and the like (journal/standby-engine.md).
  bool local_reads = false;

  // For programs that switch fibers inside the body of an update: a number for the one that is running, or 0
  // if unknown. Without it, a commit by another fiber of that thread is refused as if the body had made it.
  std::function<uint64_t()> current_fiber;

  // Says whose handle this is, such as "billing 4.2". Reports show it, as do the errors of those who time out waiting
  // for this handle, and the feed gives it with each commit. See limits::label_bytes_max.
  std::string label;
};

}  // namespace wharf
