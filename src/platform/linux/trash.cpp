#include "platform/trash.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "platform/linux/description.h"
#include "platform/linux/system_error.h"
#include "platform/linux/uncancellable.h"

namespace wharf::platform {
namespace {

// Whatever is moved in gets this name, so there is never more than one file to clear away.
constexpr const char* entry = "wharf-discarded";
constexpr std::string_view bin_prefix = "wharf-bin-";

// Anyone who can reach it may empty it, since any user of the database must be able to call a remover off.
// False if it has been removed again already.
bool make_directory(Description& directory, const std::string& path) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST && errno != ENOENT)
    fail_with(errno, path, "make a directory");
  if (!directory.open([&] { return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC); })) {
    if (errno != ENOENT) fail_with(errno, path, "open a directory");
    return false;
  }
  fchmod(directory.descriptor(), 0777);
  return true;
}

// Its remover takes only a few files, so it cannot keep filling the bin.
bool remove_bin(const std::string& bin) {
  for (int tries = 0; tries < 8; ++tries) {
    if (rmdir(bin.c_str()) == 0 || errno == ENOENT) return true;
    unlink((bin + "/" + entry).c_str());
  }
  return false;
}

}  // namespace

// Each remover has a bin of its own inside the trash. The trash itself may be in a sticky directory, where
// only its owner could remove it.
struct Trash::State {
  std::string path;
  Description bin;
};

Trash::Trash(std::string path) : path_(std::move(path)), state_(std::make_unique<State>()) {
  state_->path = concat(path_, "/", bin_prefix, random_u64());
  if (Description trash; make_directory(trash, path_)) make_directory(state_->bin, state_->path);
}

Trash::~Trash() {
  remove_bin(state_->path);
  rmdir(path_.c_str());
}

bool Trash::take(const std::string& file) const {
  if (!state_->bin.is_open()) return false;
  const int bin = state_->bin.checked_descriptor(path_);
  if (renameat(AT_FDCWD, file.c_str(), bin, entry) == 0) return unlinkat(bin, entry, 0), true;
  if (errno != ENOENT) fail_with(errno, file, "remove");
  return false;
}

// A trash that we may not read has no bin yet, since its rights are set first.
void Trash::close(const std::string& path) {
  const Uncancellable uncancellable;
  std::error_code error;
  for (const auto& bin : std::filesystem::directory_iterator(path, error)) {
    if (bin.path().filename().string().starts_with(bin_prefix) && !remove_bin(bin.path()))
      fail(Errc::io, bin.path().native(), "cannot be removed; delete it");
  }
  if (!error) {
    rmdir(path.c_str());
  } else if (const int code = error.value(); code != ENOENT && code != ENOTDIR && code != EACCES) {
    fail_with(code, path, "list");
  }
}

}  // namespace wharf::platform
