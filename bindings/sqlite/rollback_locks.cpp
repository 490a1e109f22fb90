#include "sqlite/rollback_locks.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>
#include <utility>

namespace wharf::sqlite {
namespace {

// Far from SQLite's own bytes and the engine's. In this order, each role's rivals are one range.
constexpr off_t first_byte = off_t{1} << 50;
enum Byte { reader, strict_reader, strict_writer, writer, announcement, in_wal };

constexpr std::chrono::milliseconds look_lasts{1};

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

RollbackLocks::RollbackLocks(std::string path, bool read_only)
    : path_(std::move(path)), read_only_(read_only) {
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
  is_in_wal_ = has_announced_ = has_outlasted_flags_ = false;
  only_looks_ = read_only_ && eaccess(path_.c_str(), W_OK) != 0;
  const std::lock_guard lock(descriptors().mutex);
  descriptor_ = ::open(path_.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor_ < 0) fail_to_lock(path_);
}

bool RollbackLocks::try_hold(int byte) {
  open();
  if (only_looks_) return true;
  struct flock range = range_of(F_RDLCK, byte, byte);
  if (fcntl(descriptor_, F_OFD_SETLK, &range) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) fail_to_lock(path_);
  return false;
}

bool RollbackLocks::is_held_by_another(int first, int last) {
  open();
  struct flock range = range_of(F_WRLCK, first, last);
  if (fcntl(descriptor_, F_OFD_GETLK, &range) != 0) fail_to_lock(path_);
  return range.l_type != F_UNLCK;
}

bool RollbackLocks::try_take(int own, int first_rival, int last_rival) {
  return try_hold(own) && !is_held_by_another(first_rival, last_rival);
}

bool RollbackLocks::try_announce(JournalMode mode) {
  if (mode != JournalMode::wal) {
    leave_wal();
    if (mode == JournalMode::rollback && !read_only_) announce_rollback_mode();
    return true;
  }
  open();
  if (!is_in_wal_)
    is_in_wal_ =
        (!is_held_by_another(strict_reader, strict_writer) || is_another_in_wal()) && try_hold(in_wal);
  return is_in_wal_;
}

void RollbackLocks::leave_wal() {
  if (std::exchange(is_in_wal_, false)) release(in_wal, in_wal);
}

bool RollbackLocks::is_another_in_wal() {
  return is_held_by_another(in_wal, in_wal);
}

void RollbackLocks::announce_rollback_mode() {
  open();
  if (has_announced_) return;
  if (!try_hold(announcement)) fail_to_lock(path_);
  std::this_thread::sleep_for(look_lasts);
  has_announced_ = true;
}

bool RollbackLocks::may_have_rollback_writer() {
  if (const auto now = std::chrono::steady_clock::now(); now >= trusts_look_until_) {
    saw_announcement_ = is_held_by_another(announcement, announcement);
    trusts_look_until_ = now + look_lasts;
  }
  return saw_announcement_;
}

bool RollbackLocks::try_read(JournalMode mode) {
  if (mode == JournalMode::wal) return true;
  is_reading_ = true;
  const bool is_admitted = mode == JournalMode::rollback ? try_take(strict_reader, strict_writer, writer)
                                                         : try_take(reader, strict_writer, strict_writer);
  if (!is_admitted) end();
  return is_admitted;
}

void RollbackLocks::replace_flag() {
  is_reading_ = true;
  if (!try_hold(reader)) fail_to_lock(path_);
}

// Flags come before locks, since a reader may be replacing one with the other.
bool RollbackLocks::try_write(JournalMode mode, const std::function<bool()>& has_flagged_reader) {
  if (mode == JournalMode::wal) return true;
  is_writing_ = true;
  if (mode == JournalMode::unset) return try_take(writer, strict_reader, strict_reader);
  announce_rollback_mode();
  has_outlasted_flags_ = has_outlasted_flags_ || !has_flagged_reader();
  return try_take(strict_writer, reader, strict_reader) && has_outlasted_flags_;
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
