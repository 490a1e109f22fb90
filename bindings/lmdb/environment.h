// An LMDB environment is a Wharf database, and each of LMDB's databases is a table.
//
// The unnamed database is the table named "". As in LMDB, it also has a key for each named one. One more
// table holds what LMDB keeps and Wharf does not: the count of commits, and each table's key order.
#pragma once

#include <atomic>
#include <bit>
#include <mutex>

#include "lmdb/descriptor.h"
#include "wharf/wharf.h"

namespace wharf::lmdb {

inline constexpr MDB_dbi unnamed_dbi = 1;  // LMDB keeps 0 for its free list
inline constexpr Bytes notes_table_name = "__lmdb__";
inline constexpr Bytes commit_count_key = "commits";

// Both of LMDB's other built-in orders compare keys from the last byte, on a little-endian machine. So
// such keys are stored reversed.
inline constexpr unsigned order_flags = MDB_REVERSEKEY | MDB_INTEGERKEY;
static_assert(std::endian::native == std::endian::little);

// What an MDB_dbi stands for.
struct Handle {
  bool is_reversed() const { return order != 0; }

  bool open = false;
  std::string name;
  unsigned order = 0;  // some of order_flags
  // The table that had the name when last asked. Another process may have dropped it and made a new one.
  std::atomic<uint64_t> table_id = 0;
};

}  // namespace wharf::lmdb

struct MDB_env {
  wharf::Database& opened() {
    if (!database) wharf::lmdb::refuse(EINVAL, "the environment is not open");
    return *database;
  }
  // Reads the table's key order.
  unsigned order_of(wharf::Snapshot& snapshot, wharf::Bytes name) const;
  void save_order(wharf::Transaction& transaction, wharf::Bytes name, unsigned order) const;

  std::optional<wharf::Database> database;
  std::optional<wharf::Table> notes;  // always there, unless the environment is read-only
  std::string path;                   // as given
  std::filesystem::path folder;
  std::filesystem::path lock_path;
  wharf::lmdb::Descriptor lock_file;
  mode_t mode = 0;
  unsigned flags = 0;

  std::mutex handles_mutex;  // for opening and closing handles, and the lock file
  std::vector<wharf::lmdb::Handle> handles;
  std::atomic<bool> unnamed_order_unsaved = false;

  // Kept only to be reported back.
  size_t map_bytes = 1 << 20;
  unsigned readers_max = 126;
  void* user_context = nullptr;
  MDB_dbi named_max = 0;
};
