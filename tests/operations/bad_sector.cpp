#include "operations/bad_sector.h"

#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <system_error>

namespace wharf::test {
namespace {

struct Place {
  std::atomic<bool> beyond_mending = false;
  std::atomic<ino_t> inode;  // 0 if there is none
  std::atomic<off_t> offset;

  bool is_touched(int descriptor, size_t size, off_t at) const {
    struct stat status {};
    return inode != 0 && at < offset + BadSector::bytes && at + static_cast<off_t>(size) > offset &&
           fstat(descriptor, &status) == 0 && status.st_ino == inode;
  }
};
std::array<Place, 2> places;
size_t places_taken = 0;

}  // namespace

BadSector::BadSector(const std::string& path, uint64_t offset, bool beyond_mending) : place_(places_taken) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw std::system_error(errno, std::generic_category(), path);
  places.at(place_).offset = static_cast<off_t>(offset) / bytes * bytes;
  places.at(place_).beyond_mending = beyond_mending;
  places.at(place_).inode = status.st_ino;
  ++places_taken;
}

BadSector::~BadSector() {
  places[place_].inode = 0;
  --places_taken;
}

extern "C" ssize_t pread(int descriptor, void* into, size_t size, off_t offset) {
  if (std::ranges::none_of(places,
                           [&](const Place& bad) { return bad.is_touched(descriptor, size, offset); }))
    return syscall(SYS_pread64, descriptor, into, size, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pwrite(int descriptor, const void* from, size_t size, off_t offset) {
  for (Place& bad : places) {
    if (!bad.is_touched(descriptor, size, offset)) continue;
    if (offset > bad.offset || offset + static_cast<off_t>(size) < bad.offset + BadSector::bytes) {
      errno = EIO;
      return -1;
    }
    if (!bad.beyond_mending) bad.inode = 0;
  }
  return syscall(SYS_pwrite64, descriptor, from, size, offset);
}

}  // namespace wharf::test
