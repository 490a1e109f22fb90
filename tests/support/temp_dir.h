#pragma once

#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <string>

namespace wharf::test {

// A new directory that is removed, with its contents and the marks of any cluster in it, when this object is destroyed.
class TempDir {
 public:
  // A killed test's marks outlast its folder and refuse a later database there. mkdtemp's names alone repeat too soon.
  TempDir()
      : path_(std::filesystem::temp_directory_path() / ("wharf-" + std::to_string(getpid()) + "-XXXXXX")) {
    if (mkdtemp(path_.data()) == nullptr) throw std::runtime_error("cannot create " + path_);
  }
  TempDir(const TempDir&) = delete;
  TempDir& operator=(const TempDir&) = delete;
  ~TempDir() {
    std::error_code ignored;
    const std::filesystem::path whole = std::filesystem::canonical(path_, ignored);
    std::filesystem::remove_all(path_, ignored);
    if (whole.empty()) return;
    for (const std::filesystem::path& place : {whole.parent_path(), {"/var/lib/wharf"}, {"/var/tmp"}})
      remove_marks(place, whole.string() + "/");
  }

  const std::string& path() const { return path_; }
  std::string file(const std::string& name = "test.db") const { return path_ + "/" + name; }

 private:
  // Each mark of a cluster holds its database's path, after a number.
  static void remove_marks(const std::filesystem::path& place, const std::string& prefix) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(place, error), end; entry != end; entry.increment(error)) {
      if (!entry->path().filename().string().starts_with(".wharf-") || !entry->is_regular_file(error))
        continue;
      std::string start(sizeof(uint64_t) + prefix.size(), '\0');
      std::ifstream(entry->path()).read(start.data(), std::ssize(start));
      if (start.ends_with(prefix)) std::filesystem::remove(entry->path(), error);
    }
  }

  std::string path_;
};

}  // namespace wharf::test
