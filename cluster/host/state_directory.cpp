#include "host/state_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "files/quorum_file.h"
#include "host/old_notes.h"
#include "net/tls.h"
#include "platform/output.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;

// Others may pass through it to the socket. They cannot open it, and so cannot lock it.
constexpr mode_t directory_mode = 0711;

void check_is_own(const fs::path& path, const struct stat& status) {
  if (status.st_uid != geteuid())
    throw Refused(path.string() + " belongs to user " + std::to_string(status.st_uid) +
                  "; run this as that user");
}

}  // namespace

StateDirectory::StateDirectory(const fs::path& database)
    : database_(platform::resolve_source(database).text()),
      directory_(relay_directory_of(database_.string()).text()),
      record_(directory_, std::bind_front(read_old_notes, directory_)) {
  // A stranger's could name another etcd, or answer in the relay's place.
  struct stat own {
  }, around{}, main{};
  if (lstat(directory_.c_str(), &own) == 0 && own.st_uid != 0 &&
      stat(database_.parent_path().c_str(), &around) == 0 && (around.st_mode & S_ISVTX) != 0 &&
      stat(database_.c_str(), &main) == 0 && main.st_uid != own.st_uid)
    check_is_own(directory_, own);
}

// Whoever owns the directory could steer the relay's writes elsewhere, or put pages into a copy.
bool StateDirectory::try_lock() {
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
  record_.forget();
  return true;
}

void StateDirectory::claim_name(const Name& name, const std::string& address,
                                const std::string& key_file) const {
  record_.change([&](HostRecord& record) {
    record.name = name;
    record.address = address;
    record.key_file = key_file.empty() ? key_file : fs::absolute(key_file).string();
  });
  remove_old_notes(directory_);
}

bool have_other_keys(const std::filesystem::path& database, const std::filesystem::path& other) try {
  const auto keys_of = [](const std::filesystem::path& path) {
    const std::string file = StateDirectory(path).record().get().key_file;
    std::error_code absent;
    return std::filesystem::is_regular_file(file, absent) ? read_key_file(file) : Keys();
  };
  const Keys own = keys_of(database), others = keys_of(other);
  return !own.empty() && !others.empty() && std::ranges::find_first_of(own, others) == own.end();
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace wharf::cluster
