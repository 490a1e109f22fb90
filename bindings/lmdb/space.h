// How much of LMDB's map the rows would fill.
//
// Programs bound their caches and journals by MDB_MAP_FULL and by page counts. Wharf's own pages will not do:
// a transaction has none until it commits, and they may outnumber LMDB's. So rows are counted as if packed
// into full pages of LMDB's, which is never more than LMDB takes. What fits there fits here.
//
// Other Wharf programs do not keep the counts up, so no row is refused before they have been checked.
#pragma once

#include <map>

#include "lmdb/errors.h"
#include "lmdb/lent_values.h"
#include "lmdb/notes.h"
#include "lmdb/row_counts.h"

namespace wharf::lmdb {

inline constexpr uint64_t lmdb_page_bytes = 4096;

struct Space {
  static Space of_row(size_t key_bytes, size_t value_bytes);

  // Stops at zero, since other Wharf programs add rows without counting them.
  void change(const Space& from, const Space& to);
  uint64_t leaf_pages() const;
  MDB_stat stat(size_t entries) const;
  bool operator==(const Space&) const = default;

  uint64_t leaf_bytes = 0;
  uint64_t overflow_pages = 0;
};

// The space of a whole environment.
struct TotalSpace {
  static constexpr uint64_t header_pages = 2;

  uint64_t pages() const { return header_pages + rows.leaf_pages() + rows.overflow_pages; }

  Space rows;
  uint64_t pages_max = header_pages;  // LMDB's file never shrinks
};

inline constexpr Note<TotalSpace> total_space_note{"space"};

// From its note, or else by reading every row.
Space space_of(Snapshot& snapshot, Bytes name);
bool is_counted(Snapshot& snapshot, Bytes name);

// The counts as one write transaction has changed them. Tell it of each change before making the change.
class Ledger {
 public:
  explicit Ledger(Transaction& transaction);

  Space of(Bytes name) const;
  const TotalSpace& total() const { return total_; }

  // Whether the change would leave the rows within the map.
  bool has_room(Bytes name, const Space& from, const Space& to, size_t map_bytes);
  void change(Bytes name, const Space& from, const Space& to);
  void remove(Bytes name);
  // Counts the tables that have no note yet, and adds all up again.
  void recount();
  // Counts every row. Returns whether the counts were right.
  bool measure(const LentValues& lent);
  void save() const;

  bool is_exact = false;  // they are known to agree with the rows
  RowCounts row_counts;

 private:
  Space& entry(Bytes name);
  void change_total(const Space& from, const Space& to);

  Transaction* transaction_;
  TotalSpace total_;
  std::map<std::string, Space, std::less<>> tables_;
};

}  // namespace wharf::lmdb
