#include "lmdb/files.h"

#include <sys/mman.h>

#include <array>
#include <random>
#include <tuple>

#include "api/for_bindings.h"
#include "lmdb/engine_options.h"
#include "wharf/files.h"

namespace wharf::lmdb {
namespace {

namespace fs = std::filesystem;

constexpr int64_t second_ns = 1'000'000'000;

std::string start_of(const Descriptor& file, const fs::path& path) {
  std::string start(28, '\0');  // up to the end of the magic number in version 2 of LMDB's format
  const ssize_t bytes = pread(file.number(), start.data(), start.size(), 0);
  if (bytes < 0) refuse(errno, path.c_str());
  start.resize(bytes);
  return start;
}

bool is_wharfs(const std::string& start) {
  return start.empty() || start.starts_with("\x89Wharf");
}

// By its magic number, whose offset and byte order depend on the build that wrote it.
bool is_lmdbs(const std::string& start) {
  return !is_wharfs(start) &&
         (start.find("\xDE\xC0\xEF\xBE") != Bytes::npos || start.find("\xBE\xEF\xC0\xDE") != Bytes::npos);
}

fs::path behind_links(fs::path path) {
  constexpr int links_max = 40;
  for (int links = 0; links < links_max && fs::is_symlink(path); ++links) {
    path = path.parent_path() / fs::read_symlink(path);
  }
  return path;
}

}  // namespace

// Not absolute, since the folders above the current one may be closed to this user.
fs::path data_file_of(const char* path, unsigned flags) {
  if (required(path) == '\0') refuse(EINVAL, "the path is empty");
  const fs::path given = fs::path(".") / path;
  return (flags & MDB_NOSUBDIR) != 0 ? given : given / "data.mdb";
}

bool is_in_lmdbs_format(const char* path, unsigned flags, Descriptor& data) {
  const fs::path data_path = data_file_of(path, flags);
  data = Descriptor::try_open(data_path, O_RDONLY | O_NONBLOCK);
  return data && is_lmdbs(start_of(data, data_path));
}

// Creating the data file here gives it the caller's mode, which Wharf passes on to the side files.
Files::Files(const char* path, unsigned flags, mode_t mode)
    : flags_(flags),
      data_path_(data_file_of(path, flags)),
      folder_(fs::absolute(data_path_).parent_path()),
      data_(open_data(mode)),
      real_name_(behind_links(data_path_).filename()),
      real_folder_(Descriptor::open(behind_links(data_path_).parent_path(), O_PATH | O_DIRECTORY)) {}

Descriptor Files::open_data(mode_t mode) const {
  if ((flags_ & MDB_RDONLY) != 0) return Descriptor::open(data_path_, O_RDONLY);
  for (;;) {
    if (Descriptor data = Descriptor::try_open(data_path_, O_RDWR)) return data;
    if (errno != ENOENT || should_create_database(data_path_))
      return Descriptor::open(data_path_, O_RDWR | O_CREAT, mode);
  }
}

// Programs delete a file that gives MDB_INVALID, so that is only for one that is nobody's database.
Database Files::open_database() {
  const bool one_file = (flags_ & MDB_NOSUBDIR) != 0;
  const std::string start = start_of(data_, data_path_);
  try {
    Database database = Database::open(data_path_, engine_options((flags_ & MDB_RDONLY) != 0));
    if (status().st_nlink == 0) data_ = open_data(permissions());  // an upgrade has replaced it
    if ((flags_ & MDB_NOLOCK) == 0) {                              // nothing uses it, but programs expect it
      Descriptor::try_open(
          one_file ? fs::path(data_path_.string() + "-lock") : data_path_.parent_path() / "lock.mdb",
          O_RDWR | O_CREAT | O_EXCL, permissions());
    }
    return database;
  } catch (const Error& error) {
    if (!is_wharfs(start) && !is_lmdbs(start) && error.code() == Errc::incompatible) {
      if (!has_entry(real_name_ + "-commits") && !has_entry(real_name_ + "-wal") && !holds_pages(data_path_))
        refuse(MDB_INVALID, error.what());
      refuse(MDB_CORRUPTED,
             data_path_.string() + " has lost its header; run `wharf salvage`, or restore a backup");
    }
    if (error.code() == Errc::read_only && (flags_ & MDB_RDONLY) == 0 && !may_write(".")) {
      refuse(EACCES,
             "Wharf keeps its log beside the data file, so a writer needs write access to that folder: " +
                 std::string(error.what()));
    }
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

bool Files::may_write(const std::string& name) const {
  return faccessat(real_folder_.number(), name.c_str(), W_OK, AT_EACCESS) == 0;
}

bool Files::has_entry(const std::string& name) const {
  struct stat ignored {};
  return fstatat(real_folder_.number(), name.c_str(), &ignored, AT_SYMLINK_NOFOLLOW) == 0;
}

bool Files::is_deleted() const {
  std::error_code unreachable;
  return status().st_nlink == 0 && !has_entry(real_name_) &&
         !fs::exists(folder_ / data_path_.filename(), unreachable);
}

// Whoever can write the data must be able to lock it, so it gets that file's rights before it gets its name.
// Sets errno if it returns false.
bool Files::try_create_stand_in() const {
  const std::string draft = "wharf-lock-" + std::to_string(std::random_device()());
  const Descriptor file = real_folder_.try_open_in(draft, O_RDWR | O_CREAT | O_EXCL);
  struct stat own {};
  if (!file || fstat(file.number(), &own) != 0) return false;
  const struct stat data = status();
  const uid_t owner = own.st_uid == 0 ? data.st_uid : own.st_uid;
  if (owner != own.st_uid || data.st_gid != own.st_gid)
    std::ignore = fchown(file.number(), owner, data.st_gid);
  fchmod(file.number(), permissions());
  const int code = try_publish(real_folder_.number(), draft.c_str(), stand_in_name().c_str()) ? 0 : errno;
  unlinkat(real_folder_.number(), draft.c_str(), 0);
  errno = code;
  return code == 0 || code == EEXIST;
}

// None for a reader that cannot make one which the writers could lock.
Descriptor Files::open_stand_in() const {
  const std::string name = stand_in_name();
  const bool reads = (flags_ & MDB_RDONLY) != 0;
  if (!has_entry(name) && ((reads && !may_write(real_name_)) || !try_create_stand_in())) {
    if (reads) return {};
    refuse(errno, name.c_str());
  }
  for (const int access : {O_RDWR, O_RDONLY}) {
    if (Descriptor file = real_folder_.try_open_in(name, access | O_NOFOLLOW | O_NONBLOCK)) return file;
  }
  refuse(errno, name.c_str());
}

int Files::descriptor(std::optional<int64_t> commit_time_ns) {
  if ((flags_ & MDB_NOLOCK) == 0) return data_.number();
  if (stand_in_) return stand_in_.number();
  if (!gives_data_) stand_in_ = open_stand_in();
  gives_data_ = !stand_in_;
  if (gives_data_) return data_.number();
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
  utimensat(real_folder_.number(), stand_in_name().c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

// The stand-in now belongs to the new database, so it keeps its name, and the descriptor gets a file with
// none.
void Files::show_replacement() {
  if (!stand_in_is_linked_ || status().st_nlink != 0) return;
  const Descriptor nameless(memfd_create("replaced", MFD_CLOEXEC));
  if (nameless && dup3(nameless.number(), stand_in_.number(), O_CLOEXEC) >= 0) stand_in_is_linked_ = false;
}

}  // namespace wharf::lmdb
