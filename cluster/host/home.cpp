#include "host/home.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "files/quorum_file.h"
#include "platform/output.h"
#include "protocol/record.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view standby_prefix = "standby-";
constexpr const char* forgotten_file_name = "forgot-standbys";
constexpr const char* followed_file_name =
    "followed";  // names the host that is listed only for having led this one

std::string standby_file(const Name& name) {
  check_name(name);
  return std::string(standby_prefix) + name;
}

// Others may pass through it to the socket. They cannot open it, and so cannot lock it.
constexpr mode_t directory_mode = 0711;

void check_is_own(const fs::path& path, const struct stat& status) {
  if (status.st_uid != geteuid())
    throw Refused(path.string() + " belongs to user " + std::to_string(status.st_uid) +
                  "; run this as that user");
}

}  // namespace

Home::Home(const fs::path& database)
    : database_(platform::resolve_source(database).text()),
      directory_(relay_directory_of(database_.string()).text()) {
  // A stranger's could name another etcd, or answer in the relay's place.
  struct stat own {
  }, around{}, main{};
  if (lstat(directory_.c_str(), &own) == 0 && own.st_uid != 0 &&
      stat(database_.parent_path().c_str(), &around) == 0 && (around.st_mode & S_ISVTX) != 0 &&
      stat(database_.c_str(), &main) == 0 && main.st_uid != own.st_uid)
    check_is_own(directory_, own);
}

// Whoever owns the directory could steer the relay's writes elsewhere, or put pages into a copy.
bool Home::try_lock() {
  struct stat status {};
  // One of root's would keep out the relay that the database's owner starts later.
  if (geteuid() == 0 && stat(database_.c_str(), &status) == 0) check_is_own(database_, status);
  if (mkdir(directory_.c_str(), directory_mode) == 0) {
    is_new_ = true;
    platform::sync_directory_of(directory_.string());
  } else if (errno != EEXIST) {
    refuse_with_errno("make " + directory_.string());
  }
  Descriptor directory(open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC),
                       "open " + directory_.string());
  if (fstat(directory.number(), &status) != 0) refuse_with_errno("look at " + directory_.string());
  check_is_own(directory_, status);
  if ((status.st_mode & ACCESSPERMS) != directory_mode &&
      fchmod(directory.number(), directory_mode | (status.st_mode & S_ISGID)) != 0)
    refuse_with_errno("set the mode of " + directory_.string());
  if (flock(directory.number(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) return false;
    refuse_with_errno("lock " + directory_.string());
  }
  lock_.emplace(std::move(directory));
  return true;
}

bool Home::has(const std::string& name) const {
  return platform::size_of((directory_ / name).string()).has_value();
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

// The notes are private, since a URL of etcd may have a password in it.
void Home::replace(const std::string& name, std::string_view bytes) const {
  const std::string path = directory_ / name;
  const std::string partial = directory_ / ("new-" + name);
  const auto old = platform::File::open_found(path, platform::Access::read);
  if (old && old->status().is_private && read(name) == bytes) return;
  platform::remove_file(partial);  // or else the creation fails
  const std::optional<platform::File> file = platform::File::create_for(path, partial, {});
  if (!file) throw Refused("cannot create " + partial);
  file->write(0, bytes);
  file->sync();
  platform::rename_file(partial, path);
  file->sync_directory(path);
}

void Home::claim_name() const {
  replace(host_file_name, "");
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
  if (error && error != std::errc::no_such_file_or_directory && error != std::errc::permission_denied)
    throw Refused("cannot list " + directory_.string() + ": " + error.message());
  return found;
}

void Home::remember(const Name& name, const std::string& address) const {
  replace(standbys_file_name, "");
  replace(standby_file(name), address);
}

void Home::add_standby(const Name& name, const std::string& address) const {
  remember(name, address);
  if (read(followed_file_name) == name) remove(followed_file_name);
}

// An earlier primary may have been removed since, of which a standby is not told.
void Home::note_primary(const Name& name, const std::string& address) const {
  const std::optional<Name> earlier = read(followed_file_name);
  const bool was_known = has(standby_file(name));
  remember(name, address);
  if (earlier == name) return;
  if (earlier) remove_standby(*earlier);
  if (!was_known) replace(followed_file_name, name);
}

bool Home::remove_standby(const Name& name) const {
  const bool was_known = remove(standby_file(name));
  if (read(followed_file_name) == name) remove(followed_file_name);
  end_hold_if_alone();
  return was_known;
}

bool Home::has_forgotten() const {
  return has(forgotten_file_name);
}

void Home::set_forgotten(bool has_forgotten) const {
  if (has_forgotten) return replace(forgotten_file_name, "");
  remove(forgotten_file_name);
  end_hold_if_alone();
}

void Home::end_hold_if_alone() const {
  if (standbys().empty() && !has_forgotten()) remove(standbys_file_name);
}

}  // namespace wharf::cluster
