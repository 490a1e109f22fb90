// The gateway's tables and transactions in SQL, with Zipf keys.
#pragma once

#include "harness/draws.h"
#include "support/sql_connection.h"

namespace bench {

// Each method throws if an answer is wrong.
class Port {
 public:
  Port(wharf::test::SqlConnection& sql, int64_t containers, uint64_t seed)
      : sql_(sql),
        containers_(containers),
        hot_container_(containers),
        hot_account_(containers / 2),
        random_(seed) {}

  void load();
  // A move, a transfer or a hold. Each reads first, and adds one row to the events or the ledger.
  void write(std::string_view begin, uint64_t think_ns = 0);
  void read();
  void scan();
  int64_t audit();  // returns the number of writes so far

 private:
  int64_t draw(const Zipf& rows) { return static_cast<int64_t>(rows.draw(random_)); }

  wharf::test::SqlConnection& sql_;
  int64_t containers_;
  Zipf hot_container_;
  Zipf hot_account_;
  Random random_;
};

}  // namespace bench
