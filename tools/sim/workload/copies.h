// Between rounds, an operator copies the database's files, or puts an earlier copy back. The recorded history then
// branches, and tickets and backups from the branch that was left must not pass for the database's own.
#pragma once

#include <string>
#include <vector>

#include "wharf/stats.h"

namespace wharf::sim {

class World;

struct CopiedFile {
  std::string suffix;
  std::string bytes;
  bool flagged;
};

// A database's files as they are at one instant. Neither call takes a step.
std::vector<CopiedFile> copy_files(World& world, const std::string& path);
void replace_files(World& world, const std::string& path, const std::vector<CopiedFile>& copies);

class FileCopies {
 public:
  explicit FileCopies(World& world) : world_(world) {}

  void take_or_put_back();  // no process may be running

 private:
  struct Copy {
    std::vector<CopiedFile> files;
    size_t epoch;  // the last that wrote to them
    Position durable;
    bool has_ordered_a_commit;
    uint32_t rotting_copy;  // of their log
    bool may_have_log_kept;
  };

  void put_back(const Copy& copy);

  World& world_;
  std::vector<Copy> copies_;
};

}  // namespace wharf::sim
