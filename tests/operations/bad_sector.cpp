#include "operations/bad_sector.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>

namespace wharf::test {
namespace {

std::atomic<ino_t> bad_inode;  // 0 if there is none
std::atomic<off_t> bad_offset;

bool touches_bad_sector(int descriptor, size_t size, off_t offset) {
  struct stat status {};
  return bad_inode != 0 && offset < bad_offset + BadSector::bytes &&
         offset + static_cast<off_t>(size) > bad_offset && fstat(descriptor, &status) == 0 &&
         status.st_ino == bad_inode;
}

}  // namespace

BadSector::BadSector(const std::string& path, uint64_t offset) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw std::system_error(errno, std::generic_category(), path);
  bad_offset = static_cast<off_t>(offset) / bytes * bytes;
  bad_inode = status.st_ino;
}

BadSector::~BadSector() {
  bad_inode = 0;
}

extern "C" ssize_t pread(int descriptor, void* into, size_t size, off_t offset) {
  if (!touches_bad_sector(descriptor, size, offset))
    return syscall(SYS_pread64, descriptor, into, size, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pwrite(int descriptor, const void* from, size_t size, off_t offset) {
  if (touches_bad_sector(descriptor, size, offset)) {
    if (offset > bad_offset || offset + static_cast<off_t>(size) < bad_offset + BadSector::bytes) {
      errno = EIO;
      return -1;
    }
    bad_inode = 0;
  }
  return syscall(SYS_pwrite64, descriptor, from, size, offset);
}

}  // namespace wharf::test
