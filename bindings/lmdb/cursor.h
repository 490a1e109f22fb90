// A cursor stands where LMDB's would: nowhere, on a row, or past the last one.
//
// When its row is deleted it moves to the next, which MDB_NEXT then returns. When its database becomes empty
// it is nowhere again. A search that misses leaves it on the next row, which MDB_NEXT then passes.
#pragma once

#include "lmdb/environment.h"

namespace wharf::lmdb {

struct Place {
  enum class Kind { nowhere, at_key, past_end };

  Kind kind = Kind::nowhere;
  std::string key;           // as stored
  bool deleted = false;      // its row was, since the last mdb_cursor_get
  bool sent_to_end = false;  // by an MDB_APPEND that failed. Then MDB_NEXT never gives it the last row again
  // It has yet to look for the next row, or for whether there is any row. That can be a long walk over
  // deleted rows, and most moves do not need it. It must be done before a new row can change the answer.
  bool unsettled = false;
};

}  // namespace wharf::lmdb

struct MDB_cursor : wharf::lmdb::OwnHandle {
  // The engine's cursor, for a move that takes it away from the place.
  wharf::Cursor& engine(wharf::Table table);
  void go_to(wharf::Bytes stored_key);
  void settle(wharf::Table table);
  void notice_deletion(wharf::Bytes stored_key);
  // For a place that the engine's cursor knows nothing of.
  void reset(wharf::lmdb::Place to = {});

  MDB_txn* txn;  // null once its write transaction has ended
  MDB_dbi dbi;
  bool writes;                                  // then its family lists it, and ends it
  std::shared_ptr<std::recursive_mutex> mutex;  // its transaction's

  wharf::lmdb::Place place;
  std::optional<wharf::Cursor> engine_cursor;
  wharf::Table engine_table;
  uint64_t engine_renewals = 0;  // the transaction's, when engine_cursor was made
  bool engine_at_place = false;  // which saves a seek
};
