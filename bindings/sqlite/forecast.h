// Whether the transaction that a connection is beginning will write.
//
// SQLite takes a read lock first in any case, and by the time that it asks for more, its snapshot would be stale. So a
// writer has to join the line of writers at its first lock. A wrong forecast costs time or SQLITE_BUSY, and no more.
#pragma once

#include <cstdint>
#include <optional>

#include "sqlite/api.h"

namespace wharf::sqlite {

enum class Intent {
  reads,
  may_write,  // as after a plain BEGIN and a query of which we know little
  writes,
};

// One connection's.
class Forecast {
 public:
  Intent begin(sqlite3* connection);
  // Its query comes while the thread has another file's turn. False if, the last time that it did so, no write followed.
  bool note_other_turn();
  void note_write();
  // A backup writes with no statement to show it, and a statement may write to another file alone. Those pass for queries
  // until they are refused. They may then be about to try again, and must not be mistaken twice.
  void note_refusal() { was_refused_ = is_unsure_; }
  void end(bool held_others_up);

  bool began_with_query() const { return first_query_.has_value(); }
  bool may_pass_queries() const { return !first_query_ || is_unsure_; }  // its statement writes to some file

 private:
  std::optional<uint32_t> first_query_;        // its hash, until the transaction writes
  std::optional<uint32_t> beside_other_turn_;  // a second hash, for what it does then
  uint32_t reads_in_a_row_ = 0;
  bool is_unsure_ = false;
  bool was_refused_ = false;
};

}  // namespace wharf::sqlite
