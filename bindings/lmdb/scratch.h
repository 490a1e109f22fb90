#pragma once

#include <filesystem>

#include "lmdb/descriptor.h"
#include "wharf/files.h"

namespace wharf::lmdb {

// A service may have no temporary folder, as after a chroot.
std::filesystem::path temporary_folder_or(const std::filesystem::path& other);

// A private folder for one database and its side files. It is locked while it is in use, and a new one first
// removes those that killed programs have left in the same place.
class ScratchFolder {
 public:
  explicit ScratchFolder(const std::filesystem::path& parent);
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  std::filesystem::path file() const { return path_ + "/data.mdb"; }
  // In place of `file`, for a database that needs no name. If it can, it removes the folder at once, so that not even
  // a killed program leaves any row. Otherwise that is left to the last forked process to close the database.
  TemporaryFiles hide(const Options& options);

 private:
  void mark() const;

  std::string path_;
  Descriptor lock_;
  bool is_shared_ = false;
  bool is_removed_ = false;
};

}  // namespace wharf::lmdb
