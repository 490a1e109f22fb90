// The checkpoint. A *sweep* takes each changed group in order, and stores what the log holds of it up
// to one target. It is made of steps, and each root says how far it has got, so anyone can go on with it.
// The step that does the last group raises the horizon to the target.
//
// The versions that open snapshots see are stored too, so nothing pins a root or the log. The target is
// published before the snapshots are scanned, and a reader registers before it looks at the target. So a
// snapshot that the scan misses is not older than the target, and sees only the newest versions.
//
// A holder's first step is short, and each next one may take twice as long. So one that is killed loses at most
// about half of its work.
//
// A step that finds no room, even once the log has given back what it can, is made again as a *tight* one.
// That lets the snapshots expire and rewrites a few groups, and it may use the reserve (checkpoint/room.h).
#pragma once

#include <utility>

#include "checkpoint/checkpoint_step.h"
#include "checkpoint/log_changes.h"
#include "checkpoint/pace.h"
#include "checkpoint/shrinker.h"
#include "checkpoint/zone_writer.h"

namespace wharf {

struct SweepSlice {
  enum { idle, working, waiting_for_another } state;
  platform::Nanos nap = 0;
};

class Sweeper {
 public:
  Sweeper(const Log& log, const FileSet& files, Marks& marks, const OwnSlot& slot, Appender& appender);

  // One bounded slice of work. Call it only as a user of the database. After an error the step starts again.
  SweepSlice slice(const Deadline& deadline);
  // For a handle that closes: publishes what it has done, or one short step if a sweep needs a holder.
  void finish_step(const Deadline& deadline);
  void abandon() noexcept;
  bool has_turn() const { return changes_ != nullptr; }  // as far as it knows
  bool found_log_cold() const { return changes_ && changes_->was_cold(); }
  bool is_between_steps() const { return has_turn() && !work_; }
  void close_soon() { closing_ = true; }    // the last handle waits for its sweeps, so they do the least
  void end_step_soon() { ending_ = true; }  // at its next slice
  // By the clock, in all its slices so far, but for listing pages and publishing steps.
  platform::Nanos time_worked() const { return time_worked_; }

  // Raises the horizon to the confirmed position, without adding to the log. See StepTools::alone.
  void sweep_all_alone();

 private:
  // A step in the making. Its members go in the reverse order.
  struct Work {
    Work(StepTools& tools, const Deadline& deadline) : step(tools, deadline), shrinker(tools, step) {}
    CheckpointStep step;
    Shrinker shrinker;
    Snapshots snapshots;
    std::optional<ZoneWriter> zone;
    DeltaBufferWriter delta_buffers{step, snapshots};
    uint64_t purge_mark = 0;
    bool visits_pasts = false;           // also in zones with no change, to drop or purge them
    bool empties_delta_buffers = false;  // that are full, likewise
    uint64_t pages = 0;                  // that it has swept
    platform::Nanos time = 0;
  };

  SweepSlice take_slice(const Deadline& deadline);
  Effort choose_effort(const Load& load, const Pacing& pacing) const;
  bool begin_step(const Deadline& deadline);
  void choose_snapshots(Work& work);
  uint64_t step_bytes() const;
  void make_progress(Work& work, const Deadline& deadline);
  uint32_t find_versions(Work& work, uint32_t group);
  bool sweep_group(Work& work);
  bool put_in_delta_buffer(Work& work, uint32_t zone);
  bool is_delta_buffer_full(Work& work, uint32_t group) const;
  std::optional<uint32_t> next_zone(Work& work);
  void make_do(LogPosition target, const Deadline& deadline);
  void make_tight_step(LogPosition target, uint32_t groups, const Deadline& deadline);
  void publish(Work& work, const Deadline& deadline);

  const Log& log_;
  const Region& region_;
  StepTools tools_;
  std::unique_ptr<LogChanges> changes_;  // of the sweep under way
  platform::Nanos began_ = 0;
  LastWrite last_write_;
  platform::Nanos time_published_ = 0;  // the work of our steps since we took the turn
  platform::Nanos time_worked_ = 0;
  uint64_t steps_ = 0;
  bool trimmed_ = false;  // the log, since our last step
  bool leaving_ = false;
  bool ending_ = false;
  bool closing_ = false;
  Effort effort_ = Effort::full;
  std::unique_ptr<Work> work_;
  GroupVersions versions_;  // empty between groups
};

}  // namespace wharf
