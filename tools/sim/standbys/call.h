// Something that a process on a cluster's host does, and the errors that it may meet.
#pragma once

#include <chrono>
#include <optional>
#include <utility>

#include "world.h"

namespace wharf::sim {

class Call {
 public:
  explicit Call(World& world);  // which begins now
  void set_timeout(std::chrono::nanoseconds timeout) { timeout_ = timeout; }
  void use_snapshot_from(Nanos time) { snapshot_start_ = time; }

  // Violates unless a fault, a change of role or a whole timeout during the call explains it.
  void require_excuse(const Error& error) const;

 private:
  using Gate = std::optional<std::pair<uint64_t, uint64_t>>;

  Gate gate() const;
  bool is_excused(const Error& error) const;

  World& world_;
  Nanos start_;
  Nanos snapshot_start_;
  std::chrono::nanoseconds timeout_;
  Gate gate_at_start_;
};

}  // namespace wharf::sim
