#include "sqlite/rollback_locks.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <set>
#include <system_error>
#include <utility>

namespace wharf::sqlite {
namespace {

// Far from SQLite's own bytes and the engine's. In this order, each role's rivals are one range.
constexpr off_t first_byte = off_t{1} << 50;
enum Byte { reader, strict_reader, strict_writer, writer };

// A forked child shares its parent's locks for as long as it has their descriptors.
struct Descriptors {
  Descriptors();
  std::mutex mutex;
  std::set<int*> all;
};

Descriptors& descriptors() {
  static Descriptors& instance = *new Descriptors;
  return instance;
}

void close_descriptor(int& descriptor) {
  if (descriptor >= 0) close(std::exchange(descriptor, -1));
}

Descriptors::Descriptors() {
  pthread_atfork([] { descriptors().mutex.lock(); }, [] { descriptors().mutex.unlock(); },
                 [] {
                   for (int* const descriptor : descriptors().all) close_descriptor(*descriptor);
                   descriptors().mutex.unlock();
                 });
}

struct flock range_of(short type, int first, int last) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = first_byte + first, .l_len = last - first + 1};
}

[[noreturn]] void fail_to_lock(const std::string& path) {
  throw std::system_error(errno, std::generic_category(), path + ": cannot be locked");
}

}  // namespace

RollbackLocks::RollbackLocks(std::string path) : path_(std::move(path)) {
  const std::lock_guard lock(descriptors().mutex);
  descriptors().all.insert(&descriptor_);
}

RollbackLocks::~RollbackLocks() {
  end();
  const std::lock_guard lock(descriptors().mutex);
  descriptors().all.erase(&descriptor_);
  close_descriptor(descriptor_);
}

void RollbackLocks::open() {
  if (descriptor_ >= 0) return;
  const std::lock_guard lock(descriptors().mutex);
  descriptor_ = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor_ < 0) fail_to_lock(path_);
}

bool RollbackLocks::try_take(int own, int first_rival, int last_rival) {
  open();
  struct flock mine = range_of(F_RDLCK, own, own);
  if (fcntl(descriptor_, F_OFD_SETLK, &mine) != 0) {
    if (errno != EAGAIN && errno != EACCES) fail_to_lock(path_);
    return false;
  }
  struct flock rivals = range_of(F_WRLCK, first_rival, last_rival);
  if (fcntl(descriptor_, F_OFD_GETLK, &rivals) != 0) fail_to_lock(path_);
  return rivals.l_type == F_UNLCK;
}

bool RollbackLocks::try_read(JournalMode mode) {
  if (mode == JournalMode::wal) return true;
  is_reading_ = true;
  const bool is_admitted = mode == JournalMode::rollback ? try_take(strict_reader, strict_writer, writer)
                                                         : try_take(reader, strict_writer, strict_writer);
  if (!is_admitted) end();
  return is_admitted;
}

bool RollbackLocks::try_write(JournalMode mode) {
  if (mode == JournalMode::wal) return true;
  is_writing_ = true;
  return mode == JournalMode::rollback ? try_take(strict_writer, reader, strict_reader)
                                       : try_take(writer, strict_reader, strict_reader);
}

// It fails only in a forked child, which has no lock.
void RollbackLocks::release(int first, int last) const {
  struct flock range = range_of(F_UNLCK, first, last);
  fcntl(descriptor_, F_OFD_SETLK, &range);
}

void RollbackLocks::end_writing() {
  if (std::exchange(is_writing_, false)) release(strict_writer, writer);
}

void RollbackLocks::end() {
  if (is_reading_ || is_writing_) release(reader, writer);
  is_reading_ = is_writing_ = false;
}

}  // namespace wharf::sqlite
