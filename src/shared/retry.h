// Why a try did not order a commit. The log gives the first few reasons, and a transaction the rest.
#pragma once

namespace wharf {

enum class Retry {
  none,

  // The same change can be tried again.
  displaced,     // the head or the horizon moved under it
  exclusive,     // another lane's exclusive transaction is open
  not_admitted,  // this node takes no writes at the moment (commit/write_gate.h)
  staging_full,  // this lane's earlier records are not durable yet
  log_full,      // at the cap, until a checkpoint
  needs_zeros,   // the log must first be zeroed further
  shortening,    // the main file must grow, and a compaction is about to truncate it

  // The change must be prepared again.
  priority,             // an older transaction has claimed keys that it writes
  behind,               // too much has changed since its snapshot to check in the serial section
  too_large,            // for one record
  too_many_layer_sets,  // are published already

  conflict,  // it is not tried again
};

constexpr bool needs_preparing(Retry retry) {
  return retry >= Retry::priority;
}

}  // namespace wharf
