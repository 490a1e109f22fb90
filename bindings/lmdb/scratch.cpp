#include "lmdb/scratch.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <cstdlib>

namespace wharf::lmdb {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view prefix = "wharf-scratch-";
// A folder gets this file once it is locked. No other is ever taken for abandoned.
constexpr const char* locked_mark = "removed-once-unlocked";

Descriptor lock_own_folder(const fs::path& path) {
  Descriptor folder = Descriptor::try_open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat status {};
  const bool is_own = folder && fstat(folder.number(), &status) == 0 && status.st_uid == geteuid();
  return is_own && flock(folder.number(), LOCK_EX | LOCK_NB) == 0 ? std::move(folder) : Descriptor();
}

void remove_abandoned(const fs::path& parent) {
  std::error_code error;
  for (fs::directory_iterator entry(parent, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const fs::path& path = entry->path();
    if (!path.filename().string().starts_with(prefix) || !fs::exists(path / locked_mark, error)) continue;
    if (const Descriptor lock = lock_own_folder(path)) fs::remove_all(path, error);
  }
}

}  // namespace

fs::path temporary_folder_or(const fs::path& other) {
  std::error_code missing;
  const fs::path temporary = fs::temp_directory_path(missing);
  return missing ? other : temporary;
}

ScratchFolder::ScratchFolder(const fs::path& parent) : path_((parent / prefix).string() + "XXXXXX") {
  remove_abandoned(parent);
  if (mkdtemp(path_.data()) == nullptr) refuse(errno, path_.c_str());
  lock_ = lock_own_folder(path_);
  mark();
}

TemporaryFiles ScratchFolder::hide(const Options& options) {
  is_shared_ = true;
  fs::remove(fs::path(path_) / locked_mark);
  TemporaryFiles files(file(), options);
  if (files.have_names()) {
    mark();
  } else {
    is_removed_ = true;
    lock_ = {};
  }
  return files;
}

void ScratchFolder::mark() const {
  if (lock_) Descriptor::try_open(fs::path(path_) / locked_mark, O_RDONLY | O_CREAT);
}

ScratchFolder::~ScratchFolder() {
  if (is_removed_) return;
  std::error_code ignored;
  if (!is_shared_ || !fs::exists(path_ + "/data.mdb-commits", ignored)) fs::remove_all(path_, ignored);
}

}  // namespace wharf::lmdb
