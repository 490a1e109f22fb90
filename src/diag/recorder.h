// One handle's way into the part of the shared memory that only reports read (diag/state.h).
#pragma once

#include <memory>

#include "base/error_log.h"

namespace wharf::diag {

struct Identity;
struct State;

uint64_t state_bytes();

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

  // The rest needs a Tie.
  State& state() const { return *state_; }
  const Identity& identity() const;
  void sign_slot(uint32_t slot) const;  // for its new owner
  // Names a slot's owner for a message. The next owner may be named instead, if the slot has just changed hands.
  std::string describe_owner(uint32_t slot) const;

 private:
  struct Private;

  State* state_ = nullptr;
  std::unique_ptr<Private> own_;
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
