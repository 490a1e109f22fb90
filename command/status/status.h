// One look at a database, and the three ways to print it.
#pragma once

#include <span>

#include "wharf/diagnostics.h"

namespace wharf::cli {

struct Status {
  Stats stats;
  Diagnosis diagnosis;  // without the command's own handle
  std::optional<std::vector<TableSize>> tables;
  // False without write access. The counts are then this command's own zeros, so no format may print them.
  bool sees_writers = true;
};

Status look_at(Database& database, std::optional<Counting> tables = std::nullopt);

struct Figure {
  enum Unit { count, bytes, nanoseconds };

  std::string full_name() const;

  const char* name;
  const char* meaning;
  uint64_t Stats::*field;
  bool only_grows;
  Unit unit = count;
};

std::vector<Figure> figures(const Status& status);  // those that it knows

inline double seconds_in(std::chrono::nanoseconds time) {
  return std::chrono::duration<double>(time).count();
}

std::string as_json(const Status& status);
std::string as_prometheus(const Status& status);  // which has no keys
std::string as_text(const Status& status);
std::string as_screen(const Status& before, const Status& now, double seconds);  // for `top`
std::string troubles_as_text(const Diagnosis& diagnosis);
std::string handle_text(const HandleInfo& handle);

}  // namespace wharf::cli
