// Between rounds, an operator copies the database's files, or puts an earlier copy back. The recorded history then
// branches, and tickets and backups from the branch that was left must not pass for the database's own.
#pragma once

#include <string>
#include <vector>

#include "wharf/stats.h"

namespace wharf::sim {

class World;

class FileCopies {
 public:
  explicit FileCopies(World& world) : world_(world) {}

  void take_or_put_back();  // no process may be running

 private:
  struct File {
    std::string name;
    std::string bytes;
    bool flagged;
  };
  struct Copy {
    std::vector<File> files;
    size_t epoch;  // the last that wrote to them
    Position durable;
    uint32_t rotting_copy;  // of their log
  };

  void put_back(const Copy& copy);

  World& world_;
  std::vector<Copy> copies_;
};

}  // namespace wharf::sim
