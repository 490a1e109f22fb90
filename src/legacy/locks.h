// Keeps older releases away from a file of format 1 or 2, by the byte locks that they take themselves.
//
// Any lock of another handle holds up an upgrade. Linux names only one of the locks on a byte, so none can be taken
// for harmless: it may hide another. This release therefore locks an old file only while it upgrades or opens it.
#pragma once

#include "platform/file.h"
#include "shared/deadline.h"

namespace wharf::legacy {

// How "-shm" started.
struct SharedHeader {
  static SharedHeader of(const platform::File& shared);              // zeros if it cannot be read
  bool is_signed() const { return magic == 0x6D68'7366'7261'6857; }  // "Wharfshm"

  uint64_t magic;
  uint32_t layout_version;
  uint32_t session;
  std::array<uint64_t, 6> words;
};

// Tells whoever waits to upgrade the file that this description's locks are not an older release's, for as long as they
// last. False if another program's lock is in the way.
bool show_at_work(const platform::File& main);

class OldFileLock {
 public:
  enum class Purpose { read, upgrade };  // readers share the file with each other

  // Waits for whoever else is upgrading or opening the file. Errc::incompatible if an older release has it open.
  OldFileLock(const platform::File& main, Purpose purpose, const Deadline& deadline);
  OldFileLock(const OldFileLock&) = delete;
  OldFileLock& operator=(const OldFileLock&) = delete;
  ~OldFileLock() { release(); }

  // False if the file was upgraded or lost its name meanwhile.
  bool is_held() const { return is_held_; }

 private:
  explicit OldFileLock(const platform::File& main) : main_(main) {}
  bool try_take(Purpose purpose) const;
  void release() const noexcept;

  const platform::File& main_;
  bool is_held_ = false;
};

}  // namespace wharf::legacy
