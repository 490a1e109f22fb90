#pragma once

#include <filesystem>

#include "lmdb/descriptor.h"

namespace wharf::lmdb {

// A private folder for one database and its side files. It is locked while it is in use, and a new one first
// removes those that killed programs have left in the same place.
class ScratchFolder {
 public:
  explicit ScratchFolder(const std::filesystem::path& parent);
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  std::filesystem::path file() const { return path_ + "/data.mdb"; }
  // Forked processes may use it too, so it is left to the last to close the database, which removes the log.
  void share() { is_shared_ = true; }

 private:
  std::string path_;
  Descriptor lock_;
  bool is_shared_ = false;
};

}  // namespace wharf::lmdb
