// An LMDB environment is a Wharf database, laid out as common/lmdb_layout.h says.
#pragma once

#include <atomic>
#include <mutex>

#include "lmdb/files.h"
#include "lmdb/scratch.h"
#include "lmdb/space.h"

namespace wharf::lmdb {

inline constexpr MDB_dbi unnamed_dbi = 1;  // LMDB keeps 0 for its free list
inline constexpr size_t lmdb_key_bytes_max = 511;
static_assert(reverse_order == MDB_REVERSEKEY && integer_order == MDB_INTEGERKEY);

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

  std::atomic<wharf::Database*> database = nullptr;  // one of the two below
  std::optional<wharf::Database> named_database;
  std::optional<wharf::lmdb::ScratchFolder> scratch_folder;
  std::optional<wharf::Database> scratch_database;
  std::atomic<bool> is_unused = false;  // it is new, and no transaction is known to have written to it

  std::optional<wharf::Table> notes;  // always there, unless the environment is read-only
  std::string path;                   // as given
  std::optional<wharf::lmdb::Files> files;
  unsigned flags = 0;
  std::atomic<size_t> map_bytes = 0;  // 0 until it is set or opened
  std::atomic<wharf::Position> map_checked_at = 0;

  std::mutex handles_mutex;  // for opening and closing handles
  std::vector<wharf::lmdb::Handle> handles;
  std::atomic<bool> unnamed_order_unsaved = false;

  // Kept only to be reported back.
  unsigned readers_max = 126;
  void* user_context = nullptr;
  MDB_dbi named_max = 0;
};
