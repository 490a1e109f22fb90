// Open file descriptions. None that can hold locks outlives its owner in a child, where it would keep them alive.
#pragma once

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "platform/file.h"
#include "platform/linux/uncancellable.h"
#include "platform/process.h"

namespace wharf::platform {

template <class Call>
auto uninterrupted(Call call) {
  const Uncancellable uncancellable;
  for (;;) {
    const auto result = call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

// No thread forks while one of these lives. They do not wait for each other, since one may wait for a stalled disk.
class NoFork {
 public:
  NoFork();
  NoFork(const NoFork&) = delete;
  NoFork& operator=(const NoFork&) = delete;
  ~NoFork();
};

enum class Links { stop, follow };

// Of the file at `path`, from the directory `descriptor`; or of `descriptor` itself. It asks for no times,
// since the next write would then have to note a precise one. Nullopt, with errno set, on failure.
std::optional<FileStatus> status_of(int descriptor, const char* path = "", Links links = Links::stop);

class Description {
 public:
  enum class InChild { closed, open };  // after a fork

  Description() = default;
  explicit Description(InChild in_child) : in_child_(in_child) {}
  Description(const Description&) = delete;
  Description& operator=(const Description&) = delete;
  ~Description();

  // Takes the descriptor that `call` returns. False, with errno set, if there is none.
  bool open(const std::function<int()>& call);
  bool is_open() const { return descriptor_ >= 0; }
  bool is_lost() const;  // the application has closed its descriptor
  FileIdentity identity() const { return identity_; }
  int descriptor() const { return descriptor_; }
  void spare_locks() {
    spares_locks_ = true;
  }  // so that they end with the last reference, and not with this one
  // Then only its flags show that it is ours, and its device if it can write.
  void allow_new_identity() { identity_may_change_ = true; }
  bool turn_into(const Description& other);  // and so they do after this. False with errno set

  // A daemon may close every descriptor, and its next files then get the same numbers. These throw Errc::io
  // if that has happened to this one.
  FileStatus status(const std::string& path) const;
  int checked_descriptor(const std::string& path) const { return status(path), descriptor_; }
  // Quicker: it goes by our unusual open flags, and leaves any other mistake to the checksums of what is
  // read.
  int descriptor_for_reading(const std::string& path) const;

  // Linux tells a description of a failed write-back once, but several Files may share one. So each keeps its
  // own count of the failures that it knows of. Returns the last error if there have been more, or else 0.
  int sync(uint64_t& failures_seen);
  uint64_t failures() const { return failures_; }

 private:
  friend struct Descriptions;
  std::optional<FileStatus> status_if_ours() const;
  bool has_our_flags() const;

  int descriptor_ = -1;
  int flags_ = 0;
  std::atomic<int> later_flags_ = -1;  // once it has begun to turn into another
  bool spares_locks_ = false;
  FileIdentity identity_;
  const InChild in_child_ = InChild::closed;
  std::atomic<bool> number_reused_ = false;
  std::atomic<bool> identity_may_change_ = false;
  const uint64_t opened_in_ = fork_count();
  std::mutex sync_mutex_;
  std::atomic<uint64_t> failures_ = 0;
  int last_error_ = 0;
};

}  // namespace wharf::platform
