// One handle's way into the part of the shared memory that only reports read (diag/state.h).
#pragma once

#include <memory>

#include "base/error_log.h"
#include "diag/activity.h"

namespace wharf::diag {

struct Identity;
struct State;

uint64_t state_bytes();

// Commits whose caller did not wait for them to be durable.
struct DeferredWait {
  uint64_t position;
  Nanos began_at;
  Nanos deferred_at;
  uint64_t commits;
  uint32_t slot;
  PhaseTimes times;  // until then
};

// Thread-safe.
class Recorder final : public ErrorLog {
 public:
  // Ties the recorder to `memory`, which has state_bytes(), for as long as it lives.
  class Tie {
   public:
    Tie(Recorder& recorder, char* memory);
    Tie(const Tie&) = delete;
    Tie& operator=(const Tie&) = delete;
    ~Tie();

    // The handle has joined the session. The errors that it met while it was opening are recorded now.
    void begin(uint64_t incarnation);
    const Recorder& recorder() const { return recorder_; }

   private:
    Recorder& recorder_;
  };

  explicit Recorder(std::string_view label);
  ~Recorder();

  void record(const char* name, std::string_view message) const noexcept override;
  // For an error that a caller gets. It is recorded only if an operator might have to act on it.
  void record_for_caller(const Error& error) const noexcept;

  HostTime host_time(Nanos now) const { return now - clock_offset_; }
  // Each returns this handle's total.
  uint64_t count_commits(uint32_t commits) const { return commits_.add_and_get(commits); }
  uint64_t count_conflict() const { return conflicts_.add_and_get(1); }

  // The rest needs a Tie.
  State& state() const { return *state_; }
  const Identity& identity() const;
  void sign_slot(uint32_t slot) const;  // for its new owner
  // Names a slot's owner for a message. The next owner may be named instead, if the slot has just changed hands.
  std::string describe_owner(uint32_t slot) const;
  // The slot that this one is waiting for, through any others that wait too. It is this one if that does not wait.
  uint32_t head_of_line(uint32_t slot) const;

  // A deferred commit's wait enters the histogram once the handle's background thread finds it durable.
  void defer(const DeferredWait& wait) const noexcept;
  void settle_deferred(uint64_t durable) const noexcept;
  void note_durable_on_node(uint64_t position) const noexcept;  // see FlushTimes

 private:
  struct Private;

  State* state_ = nullptr;
  Nanos clock_offset_ = platform::clock_offset();
  std::unique_ptr<Private> own_;
  mutable Counter commits_{};
  mutable Counter conflicts_{};
};

// A part of a message, which costs nothing unless the message is made.
struct OwnerOf {
  const Recorder& recorder;
  uint32_t slot;

  friend std::ostream& operator<<(std::ostream& text, const OwnerOf& owner) {
    return text << owner.recorder.describe_owner(owner.slot);
  }
};

}  // namespace wharf::diag
