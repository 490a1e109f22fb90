#include "standbys/call.h"

#include "check/shared_state.h"
#include "standbys/cluster.h"
#include "workload/excuses.h"

namespace wharf::sim {

Call::Call(World& world)
    : world_(world),
      start_(world.now()),
      snapshot_start_(start_),
      timeout_(node_options(world.plan).timeout),
      gate_at_start_(gate()) {}

Call::Gate Call::gate() const {
  const StoredFile* memory = world_.memory_of(world_.scheduler.process());
  return memory == nullptr ? std::nullopt : open_gate(*memory);
}

bool Call::is_excused(const Error& error) const {
  const Injector& injector = world_.injector;
  const bool disk_failed = injector.io_error_since(start_);
  const bool disk_was_full =
      injector.disk_full_since(start_) || world_.scheduler.process().sync_lacked_space_at >= start_;
  const bool stayed_primary = gate_at_start_ && gate() == gate_at_start_;
  const bool timed_out = world_.now() - start_ >= timeout_.count();
  switch (error.code()) {
    case Errc::conflict:  // every write changes one row
      return true;
    case Errc::busy:
      if (std::string_view(error.what()).find("to take back a commit") != std::string_view::npos)
        return disk_failed || world_.scheduler.process().undo_met_damage_at >= start_;
      if (const std::optional<bool> has_cause = judge_kept_rows(world_, error, start_)) return *has_cause;
      // A checkpoint passes on the cause of a commit's doubt.
      if (std::string_view(error.what()).find("until its last commits are confirmed") ==
          std::string_view::npos)
        return timed_out;
      [[fallthrough]];
    case Errc::outcome_unknown:
      return timed_out || disk_failed || !stayed_primary;
    case Errc::not_primary:
      return !stayed_primary;
    case Errc::io:
      return disk_failed;
    case Errc::no_space:
      return disk_was_full;
    case Errc::snapshot_expired:
      return injector.io_error_since(snapshot_start_) || injector.disk_full_since(snapshot_start_);
    default:
      return false;
  }
}

void Call::require_excuse(const Error& error) const {
  world_.trace("fails: ", error.what());
  world_.count("error.", to_string(error.code()));
  if (!is_excused(error)) world_.violate("an error has no cause: ", error.what());
}

}  // namespace wharf::sim
