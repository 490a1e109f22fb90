#pragma once

#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <stdexcept>
#include <string>

namespace wharf::test {

// A new directory that is removed, with its contents, when this object is destroyed.
class TempDir {
 public:
  // A quorum's notes outlast its folder and refuse a later database there. mkdtemp's names alone repeat too soon.
  TempDir()
      : path_(std::filesystem::temp_directory_path() / ("wharf-" + std::to_string(getpid()) + "-XXXXXX")) {
    if (mkdtemp(path_.data()) == nullptr) throw std::runtime_error("cannot create " + path_);
  }
  TempDir(const TempDir&) = delete;
  TempDir& operator=(const TempDir&) = delete;
  ~TempDir() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::string& path() const { return path_; }
  std::string file(const std::string& name = "test.db") const { return path_ + "/" + name; }

 private:
  std::string path_;
};

}  // namespace wharf::test
