// An environment's files, as a program sees them by name and through mdb_env_get_fd.
#pragma once

#include <sys/stat.h>

#include <atomic>

#include "lmdb/descriptor.h"
#include "wharf/wharf.h"

namespace wharf::lmdb {

std::filesystem::path data_file_of(const char* path, unsigned flags);

// It leaves the file open in `data`, since closing any descriptor of it drops the program's own locks.
bool is_in_lmdbs_format(const char* path, unsigned flags, Descriptor& data);

class Files {
 public:
  // Takes mdb_env_open's arguments, and creates the data file as it would.
  Files(const char* path, unsigned flags, mode_t mode);

  Database open_database();
  const std::filesystem::path& folder() const { return folder_; }
  mode_t permissions() const;
  bool is_deleted() const;  // and not replaced

  // The data file's, unless the program does its own locking. A lock on the whole data file would collide
  // with Wharf's, so under MDB_NOLOCK it is a stand-in's, which is given the time of the last commit.
  // For one thread at a time.
  int descriptor(std::optional<int64_t> commit_time_ns);
  // Programs compare the file's time with another's. The engine only keeps it roughly fresh, for cleaners.
  void show_commit() const;
  // Programs learn of a rename over their database from their descriptor's count of links.
  void show_replacement();

 private:
  struct stat status() const;
  Descriptor open_data(mode_t mode) const;
  bool may_write(const std::string& name) const;
  bool has_entry(const std::string& name) const;
  std::string stand_in_name() const { return real_name_ + "-wharf-lock"; }
  bool try_create_stand_in() const;
  Descriptor open_stand_in() const;

  unsigned flags_;
  std::filesystem::path data_path_;  // it may be relative, so it serves only while opening
  std::filesystem::path folder_;
  Descriptor data_;
  // The same for every symbolic link to the data.
  std::string real_name_;
  Descriptor real_folder_;

  Descriptor stand_in_;
  bool gives_data_ = false;  // for want of one
  std::atomic<bool> stand_in_is_linked_ = false;
};

}  // namespace wharf::lmdb
