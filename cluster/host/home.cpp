#include "host/home.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "platform/path.h"
#include "protocol/record.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view standby_prefix = "standby-";

std::string standby_file(const Name& name) {
  check_name(name);
  return std::string(standby_prefix) + name;
}

// A file that was cut to nothing first would be flushed when it is closed.
Descriptor write_file(const fs::path& path, std::string_view bytes) {
  const std::string attempt = "write " + path.string();
  Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644), attempt);
  errno = ENOSPC;  // what a short write means
  if (write(file.number(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      ftruncate(file.number(), std::ssize(bytes)) != 0)
    refuse_with_errno(attempt);
  return file;
}

void check_is_own(const fs::path& path, const struct stat& status) {
  if (status.st_uid != geteuid())
    throw Refused(path.string() + " belongs to user " + std::to_string(status.st_uid) +
                  "; run this as that user");
}

}  // namespace

Home::Home(const fs::path& database)
    : database_(fs::weakly_canonical(fs::absolute(database))),
      directory_(database_.parent_path() / ("." + database_.filename().string() + "-relay")) {}

// Whoever owns the directory could steer the relay's writes elsewhere, or put pages into a copy.
bool Home::try_lock() {
  struct stat status {};
  // One of root's would keep out the relay that the database's owner starts later.
  if (geteuid() == 0 && stat(database_.c_str(), &status) == 0) check_is_own(database_, status);
  if (mkdir(directory_.c_str(), 0755) == 0) {
    platform::sync_directory_of(directory_.string());
  } else if (errno != EEXIST) {
    refuse_with_errno("make " + directory_.string());
  }
  Descriptor directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                       "open " + directory_.string());
  if (fstat(directory.number(), &status) != 0) refuse_with_errno("look at " + directory_.string());
  if (flock(directory.number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return false;
    refuse_with_errno("lock " + directory_.string());
  }
  check_is_own(directory_, status);
  lock_.emplace(std::move(directory));
  return true;
}

std::optional<std::string> Home::read(const std::string& name) const {
  const fs::path path = directory_ / name;
  const int number = open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (number < 0 && errno == ENOENT) return std::nullopt;
  const Descriptor file(number, "read " + path.string());
  std::string bytes;
  std::array<char, 4096> piece{};
  for (ssize_t size = 0; (size = ::read(number, piece.data(), piece.size())) != 0;
       bytes.append(piece.data(), size)) {
    if (size < 0) refuse_with_errno("read " + path.string());
  }
  return bytes;
}

void Home::replace(const std::string& name, std::string_view bytes) const {
  const fs::path path = directory_ / name;
  const fs::path partial = directory_ / ("new-" + name);
  if (fsync(write_file(partial, bytes).number()) != 0 || rename(partial.c_str(), path.c_str()) != 0 ||
      fsync(lock_.value().number()) != 0)
    refuse_with_errno("write " + path.string());
}

bool Home::remove(const std::string& name) const {
  const fs::path path = directory_ / name;
  if (unlink(path.c_str()) != 0) {
    if (errno != ENOENT) refuse_with_errno("remove " + path.string());
    return false;
  }
  platform::sync_directory_of(path.string());
  return true;
}

std::map<Name, std::string> Home::standbys() const {
  std::map<Name, std::string> found;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_, error)) {
    const std::string file = entry.path().filename();
    if (file.starts_with(standby_prefix)) found[file.substr(standby_prefix.size())] = read(file).value_or("");
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Refused("cannot list " + directory_.string() + ": " + error.message());
  return found;
}

void Home::add_standby(const Name& name, const std::string& address) const {
  if (read(standby_file(name)) != address) replace(standby_file(name), address);
}

bool Home::remove_standby(const Name& name) const {
  return remove(standby_file(name));
}

}  // namespace wharf::cluster
