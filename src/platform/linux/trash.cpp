#include "platform/trash.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "platform/linux/description.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// Whatever is moved in gets this name, so there is never more than one file to clear away.
constexpr const char* entry = "wharf-discarded";

bool open_directory(Description& directory, const std::string& path) {
  return directory.open([&] { return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC); });
}

bool remove_directory(const std::string& path) {
  while (rmdir(path.c_str()) != 0) {
    if (errno == ENOENT || errno == ENOTDIR) return true;
    if (errno != ENOTEMPTY || unlink((path + "/" + entry).c_str()) != 0) return rmdir(path.c_str()) == 0;
  }
  return true;
}

}  // namespace

struct Trash::State {
  Description directory;
};

Trash::Trash(std::string path) : path_(std::move(path)), state_(std::make_unique<State>()) {
  const bool made = mkdir(path_.c_str(), 0755) == 0;
  if (!made && errno != EEXIST) fail_with(errno, path_, "make a directory");
  if (!open_directory(state_->directory, path_)) {
    if (errno == ENOENT) return;  // closed already
    fail_with(errno, path_, "open a directory");
  }
  const int descriptor = state_->directory.descriptor();
  struct flock in_use = {.l_type = F_RDLCK};
  if (fcntl(descriptor, F_OFD_SETLK, &in_use) != 0) fail_with(errno, path_, "lock");
  // Those who may remove files from the parent must be able to empty this too.
  if (struct stat parent{}; made && fstatat(descriptor, "..", &parent, 0) == 0) {
    std::ignore = fchown(descriptor, static_cast<uid_t>(-1), parent.st_gid);
    fchmod(descriptor, (parent.st_mode & 0777) | 0755);
  }
}

Trash::~Trash() {
  if (!missed_) remove_directory(path_);
}

bool Trash::take(const std::string& file) {
  if (state_->directory.is_open()) {
    const int descriptor = state_->directory.checked_descriptor(path_);
    if (renameat(AT_FDCWD, file.c_str(), descriptor, entry) == 0) {
      unlinkat(descriptor, entry, 0);
      return true;
    }
    if (errno != ENOENT) fail_with(errno, file, "remove");
  }
  missed_ = true;
  return false;
}

bool Trash::close(const std::string& path) {
  if (remove_directory(path)) return true;
  Description directory;
  if (!open_directory(directory, path)) return errno == ENOENT;
  struct flock in_use = {.l_type = F_WRLCK};
  return fcntl(directory.descriptor(), F_OFD_GETLK, &in_use) == 0 && in_use.l_type == F_UNLCK;
}

}  // namespace wharf::platform
