// Processes that each repeat one step on one database for a while.
#pragma once

#include <functional>
#include <vector>

#include "port.h"

namespace bench {

struct Store {
  wharf::test::SqlConnection connect() const;

  std::string name;  // "wharf", or SQLite's `synchronous` setting in WAL mode
  std::string path;
  int64_t rows;
  int64_t commits = 0;  // that were acknowledged
};

struct Group {
  int processes;
  bool writes;
  std::function<void(const Store&, wharf::test::SqlConnection&, Port&)> step;
};

struct Figures {
  double per_second;
  double p99_ms;
  double longest_ms;
  double cpu_us;    // for each step
  int64_t refused;  // with SQLITE_BUSY, and not counted above
};

// Runs the groups at once, audits the database, and returns the first group's figures.
Figures run_crowd(Store& store, const std::vector<Group>& groups, double seconds);

}  // namespace bench
