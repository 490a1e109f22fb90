// An LMDB environment is a Wharf database, laid out as common/lmdb_layout.h says.
#pragma once

#include <atomic>
#include <mutex>

#include "common/shards.h"
#include "lmdb/files.h"
#include "lmdb/real_lmdb.h"
#include "lmdb/scratch.h"
#include "lmdb/space.h"

namespace wharf::lmdb {

inline constexpr MDB_dbi unnamed_dbi = 1;  // LMDB keeps 0 for its free list
inline constexpr size_t lmdb_key_bytes_max = 511;
static_assert(reverse_order == MDB_REVERSEKEY && integer_order == MDB_INTEGERKEY);

// What an MDB_dbi stands for. Transactions read it without a lock, so its name changes only while it is closed.
struct Handle {
  std::atomic<bool> open = false;
  std::string name;
  // Some of order_flags. The unnamed database's is the last that was asked for, and 0 takes the stored one.
  std::atomic<unsigned> order = 0;
  // Until one of the transactions that opened it commits. It closes with the last of them.
  std::vector<const MDB_txn*> openers;
};

// A handle's database as one transaction sees it. Another process may have dropped it and made a new one.
struct View {
  bool is_reversed() const { return order != 0; }
  // Only the unnamed one can be, for a reader, if no LMDB program has written here yet. It is as good as empty.
  bool is_missing() const { return table.id == 0; }

  Bytes name;
  Table table;
  unsigned order = 0;
};

}  // namespace wharf::lmdb

struct MDB_env : wharf::lmdb::OwnHandle {
  wharf::Database& opened() {
    wharf::Database* in_use = database;
    if (in_use == nullptr) wharf::lmdb::refuse(EINVAL, "the environment is not open");
    return *in_use;
  }
  // Call it before each transaction.
  void follow_files();
  // The most that the rows have ever filled.
  size_t used_bytes(wharf::Snapshot& snapshot);
  // Refuses a transaction once another process has outgrown this one's map.
  void check_map(wharf::Snapshot& snapshot);

  MDB_env* real = nullptr;                           // if it is in LMDB's own format
  std::atomic<wharf::Database*> database = nullptr;  // one of the two below
  std::optional<wharf::CountedAsOpen> counted;
  std::optional<wharf::Database> named_database;
  std::optional<wharf::lmdb::ScratchFolder> scratch_folder;
  std::optional<wharf::Database> scratch_database;
  std::atomic<bool> is_unused = false;         // it is new, and no transaction is known to have written to it
  std::atomic<bool> awaits_preparing = false;  // it was opened on a standby, so its first writer does that

  std::string path;                   // as given
  wharf::lmdb::Descriptor looked_at;  // see is_in_lmdbs_format
  std::optional<wharf::lmdb::Files> files;
  unsigned flags = 0;
  std::atomic<size_t> map_bytes = 0;  // 0 until it is set or opened
  std::atomic<wharf::Position> map_checked_at = 0;
  std::atomic<bool> map_awaits_counts = false;  // it could not be rounded up to rows that nobody had counted
  std::atomic<wharf::Position> counts_exact_at = 0;

  // Read transactions that are not reset. A thread counts one apart, so that threads share no cache line.
  std::atomic<size_t> readers = 0;
  wharf::ShardCounts first_readers{};

  std::mutex handles_mutex;  // also for the move to scratch files, and for Files::descriptor
  std::vector<wharf::lmdb::Handle> handles;

  // Kept only to be reported back, or passed on.
  unsigned readers_max = 126;
  void* user_context = nullptr;
  MDB_assert_func* on_assertion = nullptr;
  MDB_dbi named_max = 0;
};
