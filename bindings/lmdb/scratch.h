#pragma once

#include <cstdlib>
#include <filesystem>

#include "lmdb/errors.h"

namespace wharf::lmdb {

// A private folder for one database and its side files.
class ScratchFolder {
 public:
  explicit ScratchFolder(const std::filesystem::path& parent) : path_(parent / "wharf-scratch-XXXXXX") {
    if (mkdtemp(path_.data()) == nullptr) refuse(errno, path_.c_str());
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder() {
    std::error_code ignored;
    if (!is_shared_ || !std::filesystem::exists(path_ + "/data.mdb-wal", ignored)) {
      std::filesystem::remove_all(path_, ignored);
    }
  }

  std::filesystem::path file() const { return path_ + "/data.mdb"; }
  // Forked processes may use it too, so it is left to the last to close the database, which removes the log.
  void share() { is_shared_ = true; }

 private:
  std::string path_;
  bool is_shared_ = false;
};

}  // namespace wharf::lmdb
