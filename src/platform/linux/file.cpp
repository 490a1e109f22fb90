#include "platform/file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <mutex>
#include <set>
#include <system_error>
#include <vector>

#include "base/fail.h"
#include "platform/linux/bus_guard.h"
#include "platform/linux/signals_blocked.h"

namespace wharf::platform {
namespace {

[[noreturn]] void fail_with(int error, const std::string& path, const char* action) {
  const std::string cause = concat("cannot ", action, ": ", std::generic_category().message(error));
  if (error == ENOSPC || error == EDQUOT) fail(Errc::no_space, path, cause, "; free some disk space");
  if (error == EFBIG) fail(Errc::no_space, path, cause, "; raise the file-size limit (ulimit -f)");
  if (error == EMFILE) fail(Errc::io, path, cause, "; raise the limit on open files (ulimit -n)");
  fail(Errc::io, path, cause);
}

template <class Call>
auto uninterrupted(Call call) {
  for (;;) {
    const auto result = call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

// Our descriptors. A forked child closes them, or it would keep its parent's locks alive.
struct Descriptors {
  std::mutex mutex;
  std::set<int> open;
};

Descriptors& descriptors() {
  static Descriptors* const all = [] {
    pthread_atfork([] { descriptors().mutex.lock(); }, [] { descriptors().mutex.unlock(); },
                   [] {
                     for (const int descriptor : descriptors().open) close(descriptor);
                     descriptors().open.clear();
                     descriptors().mutex.unlock();
                   });
    return new Descriptors;  // never destroyed: handles may outlive static destructors
  }();
  return *all;
}
[[maybe_unused]] const Descriptors& set_up_before_any_fork = descriptors();

template <class Call>
int open_descriptor(Call call) {
  const std::lock_guard lock(descriptors().mutex);
  int descriptor = uninterrupted(call);
  if (descriptor >= 0 && descriptor <= STDERR_FILENO) {  // a stray printf must not land in the database
    const int low = std::exchange(descriptor, fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    close(low);
  }
  if (descriptor >= 0) descriptors().open.insert(descriptor);
  return descriptor;
}

// The kernel answers a write past the file-size limit with SIGXFSZ, which would kill the application.
void check_size_limit(const std::string& path, uint64_t end) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) == 0 && end > limit.rlim_cur) fail_with(EFBIG, path, "write");
}

struct stat stat_of(int descriptor, const std::string& path) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) fail_with(errno, path, "inspect");
  return status;
}

// Only root may give a file away, and only a member may set its group. Where the group cannot be
// copied, it gets no more rights than everyone has.
void follow_ownership(int descriptor, const struct stat& own, const struct stat& model) {
  mode_t mode = model.st_mode & 0666;
  if (own.st_uid == model.st_uid && own.st_gid == model.st_gid && (own.st_mode & 0777) == mode) return;
  if (own.st_nlink != 1) return;  // under another name it may be somebody else's file
  if (fchown(descriptor, model.st_uid, model.st_gid) != 0 &&
      fchown(descriptor, static_cast<uid_t>(-1), model.st_gid) != 0) {
    mode = (mode & 0606) | (mode & 0006) << 3;
  }
  fchmod(descriptor, mode);
}

struct flock byte_lock(int type, uint64_t offset, uint64_t size) {
  struct flock lock {};
  lock.l_type = static_cast<short>(type);
  lock.l_whence = SEEK_SET;
  lock.l_start = static_cast<off_t>(offset);
  lock.l_len = static_cast<off_t>(size);
  return lock;
}

off_t as_offset(uint64_t value) {
  return static_cast<off_t>(value);
}

}  // namespace

Mapping::~Mapping() {
  if (data_ == nullptr) return;
  unguard_range(data_);
  munmap(data_, size_);
}

std::optional<File> File::open(const std::string& path, Access access, const File* like) {
  // O_NONBLOCK changes nothing for a regular file, and keeps a named pipe from hanging the call.
  int flags = O_CLOEXEC | O_NOCTTY | O_NOFOLLOW | O_NONBLOCK | (access == Access::read ? O_RDONLY : O_RDWR);
  const mode_t mode = like != nullptr ? 0600 : 0666;
  const auto attempt = [&] { return open_descriptor([&] { return ::open(path.c_str(), flags, mode); }); };
  int descriptor = attempt();
  if (descriptor < 0 && errno == ENOENT && access == Access::create) {
    flags |= O_CREAT;
    descriptor = attempt();
  }
  if (descriptor < 0) {
    const int error = errno;
    if (error == ENOENT) return std::nullopt;
    if (access != Access::read && (error == EACCES || error == EPERM || error == EROFS)) {
      fail(Errc::read_only, path, "cannot open for writing: ", std::generic_category().message(error),
           "; get write access, or open the database read-only");
    }
    fail_with(error, path, "open");
  }
  File file(descriptor, path);
  const struct stat status = stat_of(descriptor, path);
  if (!S_ISREG(status.st_mode)) fail(Errc::incompatible, path, "is not a regular file");
  if (like != nullptr) follow_ownership(descriptor, status, stat_of(like->descriptor_, like->path_));
  posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);  // the engine asks for the read-ahead it wants
  return file;
}

File File::reopen_for_writing() const {
  for (const std::string& name : {path_, concat("/proc/self/fd/", descriptor_)}) {
    const int descriptor =
        open_descriptor([&] { return ::open(name.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK); });
    if (descriptor < 0 && errno != ENOENT) fail_with(errno, path_, "open again");
    if (descriptor < 0) continue;
    File file(descriptor, path_);
    if (file.status().identity == status().identity && status().links != 0) return file;
  }
  fail(Errc::incompatible, path_, "was deleted or replaced while open; close every handle");
}

File File::anonymous(const std::string& label) {
  const int descriptor = open_descriptor([] { return memfd_create("wharf", MFD_CLOEXEC); });
  if (descriptor < 0) fail_with(errno, label, "create a file in memory");
  return {descriptor, label};
}

File::~File() {
  if (descriptor_ < 0) return;
  const std::lock_guard lock(descriptors().mutex);
  if (descriptors().open.erase(descriptor_) != 0) close(descriptor_);
}

FileStatus File::status() const {
  const struct stat status = stat_of(descriptor_, path_);
  return {static_cast<uint64_t>(status.st_size), status.st_ino, status.st_nlink};
}

bool File::on_network_file_system() const {
  constexpr std::array<uint32_t, 10> network_types = {
      NFS_SUPER_MAGIC,  SMB_SUPER_MAGIC, CIFS_SUPER_MAGIC, SMB2_SUPER_MAGIC,  CEPH_SUPER_MAGIC,
      CODA_SUPER_MAGIC, AFS_FS_MAGIC,    V9FS_MAGIC,       OCFS2_SUPER_MAGIC, FUSE_SUPER_MAGIC};
  struct statfs status {};
  if (fstatfs(descriptor_, &status) != 0) fail_with(errno, path_, "inspect its file system");
  return std::ranges::count(network_types, static_cast<uint32_t>(status.f_type)) != 0;
}

size_t File::read(uint64_t offset, MutableBytes into) const {
  size_t done = 0;
  while (done < into.size()) {
    const ssize_t count = uninterrupted(
        [&] { return pread(descriptor_, into.data() + done, into.size() - done, as_offset(offset + done)); });
    if (count < 0) fail_with(errno, path_, "read");
    if (count == 0) break;
    done += count;
  }
  return done;
}

void File::write(uint64_t offset, ByteSpan bytes) const {
  check_size_limit(path_, offset + bytes.size());
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count = uninterrupted([&] {
      return pwrite(descriptor_, bytes.data() + done, bytes.size() - done, as_offset(offset + done));
    });
    if (count <= 0) fail_with(count < 0 ? errno : EIO, path_, "write");
    done += count;
  }
}

void File::sync() const {
  if (uninterrupted([&] { return fdatasync(descriptor_); }) == 0) return;
  const int error = errno;
  // File systems that can only be read have no sync, and need none.
  if (error == EINVAL && (fcntl(descriptor_, F_GETFL) & O_ACCMODE) == O_RDONLY) return;
  fail_with(error, path_, "sync");
}

void File::truncate(uint64_t size) const {
  check_size_limit(path_, size);
  if (uninterrupted([&] { return ftruncate(descriptor_, as_offset(size)); }) != 0) {
    fail_with(errno, path_, "resize");
  }
}

// Not posix_fallocate, whose fallback writes zeros that could land on another process's bytes. Appended
// ones cannot.
void File::allocate(uint64_t offset, uint64_t size) const {
  check_size_limit(path_, offset + size);
  // An interrupted call may undo its work, as on tmpfs, so under a fast timer it would never finish.
  const SignalsBlocked blocked;
  if (uninterrupted([&] { return fallocate(descriptor_, 0, as_offset(offset), as_offset(size)); }) == 0)
    return;
  if (errno != EOPNOTSUPP) fail_with(errno, path_, "reserve space");
  std::vector<char> zeros(64 << 10);
  for (uint64_t end = status().size; end < offset + size; end = status().size) {
    const iovec piece{zeros.data(), std::min<size_t>(zeros.size(), offset + size - end)};
    if (uninterrupted([&] { return pwritev2(descriptor_, &piece, 1, 0, RWF_APPEND); }) < 0) {
      fail_with(errno, path_, "reserve space");
    }
  }
}

void File::discard(uint64_t offset, uint64_t size) const {
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, as_offset(offset), as_offset(size));
}

void File::start_write_back(uint64_t offset, uint64_t size) const {
  sync_file_range(descriptor_, as_offset(offset), as_offset(size), SYNC_FILE_RANGE_WRITE);
}

void File::await_write_back(uint64_t offset, uint64_t size) const {
  sync_file_range(descriptor_, as_offset(offset), as_offset(size), SYNC_FILE_RANGE_WAIT_BEFORE);
}

void File::start_read(uint64_t offset, uint64_t size) const {
  posix_fadvise(descriptor_, as_offset(offset), as_offset(size), POSIX_FADV_WILLNEED);
}

Mapping File::map(size_t size, Access access) const {
  const int protection = access == Access::read ? PROT_READ : PROT_READ | PROT_WRITE;
  std::unique_lock no_fork_meanwhile(descriptors().mutex);
  void* data = mmap(nullptr, size, protection, MAP_SHARED | MAP_NORESERVE, descriptor_, 0);
  if (data == MAP_FAILED) fail_with(errno, path_, "map");
  madvise(data, size, MADV_DONTFORK);
  no_fork_meanwhile.unlock();
  madvise(data, size, MADV_DONTDUMP);
  madvise(data, size, MADV_RANDOM);
  if (access == Access::read) guard_range(data, size);
  return {static_cast<char*>(data), size};
}

bool File::try_lock(uint64_t offset, uint64_t size, LockKind kind) const {
  struct flock lock = byte_lock(kind == LockKind::shared ? F_RDLCK : F_WRLCK, offset, size);
  if (uninterrupted([&] { return fcntl(descriptor_, F_OFD_SETLK, &lock); }) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) fail_with(errno, path_, "lock");
  return false;
}

void File::unlock(uint64_t offset, uint64_t size) const {
  struct flock lock = byte_lock(F_UNLCK, offset, size);
  if (uninterrupted([&] { return fcntl(descriptor_, F_OFD_SETLK, &lock); }) != 0) {
    fail_with(errno, path_, "unlock");
  }
}

bool File::locked_by_another(uint64_t offset, uint64_t size) const {
  struct flock lock = byte_lock(F_WRLCK, offset, size);
  if (uninterrupted([&] { return fcntl(descriptor_, F_OFD_GETLK, &lock); }) != 0) {
    fail_with(errno, path_, "test a lock");
  }
  return lock.l_type != F_UNLCK;
}

std::string resolve_path(const std::string& path) {
  namespace fs = std::filesystem;
  constexpr int links_max = 40;
  std::error_code error;
  fs::path resolved = fs::absolute(path, error);
  for (int links = 0; !error; ++links) {
    resolved = fs::weakly_canonical(resolved, error);
    std::error_code absent;
    if (error || !fs::is_symlink(resolved, absent)) break;
    if (links == links_max) fail_with(ELOOP, path, "resolve");
    resolved = resolved.parent_path() / fs::read_symlink(resolved, error);  // a link to a file yet to be made
  }
  if (error) fail_with(error.value(), path, "resolve");
  return resolved;
}

void rename_file(const std::string& from, const std::string& to) {
  if (rename(from.c_str(), to.c_str()) != 0) fail_with(errno, to, "put the new file in place");
}

void remove_file(const std::string& path) noexcept {
  unlink(path.c_str());
}

void sync_directory_of(const std::string& path) {
  const std::string directory = std::filesystem::path(path).parent_path();
  const int descriptor =
      uninterrupted([&] { return ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); });
  if (descriptor < 0) fail_with(errno, directory, "open");
  const int error = uninterrupted([&] { return fsync(descriptor); }) == 0 ? 0 : errno;
  close(descriptor);
  if (error != 0) fail_with(error, directory, "sync");
}

}  // namespace wharf::platform
