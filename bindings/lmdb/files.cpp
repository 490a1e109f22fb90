#include "lmdb/files.h"

#include <sys/mman.h>
#include <sysexits.h>
#include <syslog.h>

#include <array>
#include <cstdio>

namespace wharf::lmdb {
namespace {

namespace fs = std::filesystem;

constexpr int64_t second_ns = 1'000'000'000;

std::string start_of(const Descriptor& file, const fs::path& path) {
  std::string start(20, '\0');
  const ssize_t bytes = pread(file.number(), start.data(), start.size(), 0);
  if (bytes < 0) refuse(errno, path.c_str());
  start.resize(bytes);
  return start;
}

bool is_wharfs(const std::string& start) {
  return start.empty() || start.starts_with("\x89Wharf");
}

// By its magic number, whose offset and byte order depend on the machine that wrote it.
bool is_lmdbs(const std::string& start) {
  return !is_wharfs(start) &&
         (start.find("\xDE\xC0\xEF\xBE") != Bytes::npos || start.find("\xBE\xEF\xC0\xDE") != Bytes::npos);
}

}  // namespace

fs::path data_file_of(const char* path, unsigned flags) {
  const fs::path given = fs::absolute(&required(path));
  return (flags & MDB_NOSUBDIR) != 0 ? given : given / "data.mdb";
}

// By _exit, so that none of the program's own tidying runs either.
void stop_if_in_lmdbs_format(const char* path, unsigned flags) {
  const fs::path data_path = data_file_of(path, flags);
  const Descriptor data = Descriptor::try_open(data_path, O_RDONLY | O_NONBLOCK);
  if (!data || !is_lmdbs(start_of(data, data_path))) return;
  const bool one_file = (flags & MDB_NOSUBDIR) != 0;
  const std::string message = "Wharf's drop-in for LMDB stops this program: " + std::string(path) +
                              " is in LMDB's own format, and was left untouched. With the real LMDB, run: " +
                              (one_file ? "mdb_dump -n " : "mdb_dump ") + path + " | wharf load " +
                              (one_file ? "NEW" : "NEW/data.mdb") +
                              "; then again with mdb_dump -a, for named databases";
  std::fprintf(stderr, "%s\n", message.c_str());
  syslog(LOG_ERR, "%s", message.c_str());  // a daemon may have no standard error
  _exit(EX_CONFIG);
}

// Creating the data file here gives it the caller's mode, which Wharf passes on to the side files.
Files::Files(const char* path, unsigned flags, mode_t mode)
    : given_path_(&required(path)),
      flags_(flags),
      data_path_(data_file_of(path, flags)),
      folder_(data_path_.parent_path()),
      data_(open_data(mode)) {}

Descriptor Files::open_data(mode_t mode) const {
  return Descriptor::open(data_path_, (flags_ & MDB_RDONLY) != 0 ? O_RDONLY : O_RDWR | O_CREAT, mode);
}

// Programs delete a file that gives MDB_INVALID, so that is only for one that is nobody's database.
Database Files::open_database() {
  const bool one_file = (flags_ & MDB_NOSUBDIR) != 0;
  const bool wharfs = is_wharfs(start_of(data_, data_path_));
  try {
    Database database = Database::open(
        data_path_, {.read_only = (flags_ & MDB_RDONLY) != 0, .timeout = std::chrono::nanoseconds::max()});
    if (status().st_nlink == 0) data_ = open_data(permissions());  // an upgrade has replaced it
    if ((flags_ & MDB_NOLOCK) == 0) {                              // nothing uses it, but programs expect it
      Descriptor::try_open(one_file ? fs::path(data_path_.string() + "-lock") : folder_ / "lock.mdb",
                           O_RDWR | O_CREAT | O_EXCL, permissions());
    }
    return database;
  } catch (const Error& error) {
    if (!wharfs && error.code() == Errc::incompatible) refuse(MDB_INVALID, error.what());
    throw;
  }
}

struct stat Files::status() const {
  struct stat status {};
  if (fstat(data_.number(), &status) != 0) refuse(errno, data_path_.c_str());
  return status;
}

mode_t Files::permissions() const {
  return status().st_mode & 0666;
}

bool Files::is_deleted() const {
  return status().st_nlink == 0 && !fs::exists(data_path_);
}

// The same for every symbolic link to the data.
std::string Files::stand_in_path() const {
  std::error_code error;
  const fs::path real = fs::weakly_canonical(data_path_, error);
  return (error ? data_path_ : real).string() + "-wharf-lock";
}

Descriptor Files::open_stand_in() const {
  const std::string path = stand_in_path();
  constexpr int careful = O_NOFOLLOW | O_NONBLOCK;
  if (Descriptor file = Descriptor::try_open(path, careful | O_RDWR | O_CREAT, permissions())) return file;
  return Descriptor::open(path, careful | O_RDONLY);
}

int Files::descriptor(std::optional<int64_t> commit_time_ns) {
  if ((flags_ & MDB_NOLOCK) == 0) return data_.number();
  const std::lock_guard lock(stand_in_mutex_);
  if (stand_in_) return stand_in_.number();
  stand_in_ = open_stand_in();
  stand_in_is_linked_ = true;
  const timespec time =
      commit_time_ns ? timespec{*commit_time_ns / second_ns, *commit_time_ns % second_ns} : status().st_mtim;
  const std::array times = {time, time};
  futimens(stand_in_.number(), times.data());  // only its owner may, and commits keep it right for the rest
  return stand_in_.number();
}

// The commit has succeeded, so nothing here is an error.
void Files::show_commit() const {
  futimens(data_.number(), nullptr);
  if ((flags_ & MDB_NOLOCK) == 0) return;
  // By name, since closing any descriptor of a file drops all the locks that the process has on it.
  utimensat(AT_FDCWD, stand_in_path().c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

// The stand-in now belongs to the new database, so it keeps its name, and the descriptor gets a file with
// none.
void Files::show_replacement() {
  if (!stand_in_is_linked_ || status().st_nlink != 0) return;
  const Descriptor nameless(memfd_create("replaced", MFD_CLOEXEC));
  if (nameless && dup3(nameless.number(), stand_in_.number(), O_CLOEXEC) >= 0) stand_in_is_linked_ = false;
}

}  // namespace wharf::lmdb
