// Keeps releases that write format 1 away from a file, by the byte locks that they take themselves.
#pragma once

#include "platform/file.h"
#include "shared/deadline.h"
#include "shared/worker.h"

namespace wharf::format1 {

// Readers share the file with each other. They do not hold up an upgrade, which changes nothing that they read.
enum class Purpose { read, upgrade };

// Waits for whoever is upgrading or restoring the file. False, with nothing locked, if it has then lost its name.
// Errc::incompatible if an older release has it open. The locks last until the description's are dropped.
[[nodiscard]] bool lock_out_older_releases(const platform::File& main, Purpose purpose,
                                           const Deadline& deadline);

// For a reader that holds those locks. Of the locks on a byte Linux names only the oldest, so ours may hide an older
// release's from an upgrade. While one is under way, this object's thread puts ours behind the others.
class ReaderLock {
 public:
  explicit ReaderLock(const platform::File& main) : main_(main) { std::ignore = worker_.try_nudge(); }

 private:
  std::optional<platform::Nanos> step();
  void step_back();

  const platform::File& main_;
  std::optional<platform::File> spare_;  // which holds the lock while `main_` does not
  bool has_stepped_back_ = false;
  Worker worker_{[this] { return step(); }};
};

// For an upgrade that holds those locks. An older release's reader that has no write access takes its own late.
void refuse_if_open_in_older_release(const platform::File& main);
// Also for that. A process that was paused as it joined the last session must not carry it on.
void end_last_session(const platform::File& main);

}  // namespace wharf::format1
