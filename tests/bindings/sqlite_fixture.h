// What the tests of the SQLite extension share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/child.h"
#include "support/random.h"
#include "support/sql_connection.h"
#include "support/temp_dir.h"

namespace wharf::test {

// SQLite's extended code for the script's failure, or 0.
inline int code_of(const SqlConnection& sql, const std::string& script) {
  sqlite3_exec(sql.get(), script.c_str(), nullptr, nullptr, nullptr);
  return sqlite3_extended_errcode(sql.get());
}

inline std::string numbers_to(uint64_t count) {
  return "with recursive n(i) as (select 1 union all select i + 1 from n where i < " + std::to_string(count) +
         ") ";
}

// A closed database with a table of 1,000 rows.
class Sql : public testing::Test {
 protected:
  Sql() {
    SqlConnection::load_extension(WHARF_EXTENSION);
    connect().run("create table t(id integer primary key, n int, filler);" + numbers_to(1000) +
                  "insert into t select i, 0, zeroblob(300) from n");
  }

  SqlConnection connect(int busy_timeout_ms = 60'000) const {
    return SqlConnection(dir_.file(), "wharf", busy_timeout_ms);
  }
  int64_t sum() const { return connect().number("select sum(n) from t"); }

  TempDir dir_;
};

}  // namespace wharf::test
