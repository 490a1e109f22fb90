// Copies the log's pages into the main file, a small burst at a time, and then resets the log.
//
//  1. Agree on a plan (plan.h). Its target is the durable position. All checkpointers of one
//     horizon share it, so they write the same images, and any of them may finish.
//  2. Note the open snapshots before the target, and the pages announced for an earlier plan.
//  3. For each planned page, in file order: retain what those snapshots see; announce the page, recheck
//     the horizon, write it. A page noted in step 2 is not written, since its announcer may be
//     paused just before writing an older image. Its image is carried in the log instead (carrier.h).
//  4. Do the same for page 1, which says that the others are there.
//  5. Sync the main file and the carried images, and raise the horizon. That is the reset. The next segment
//     header makes it durable, and only then are the segments below it reused.
#pragma once

#include "checkpoint/carrier.h"
#include "checkpoint/image_builder.h"
#include "checkpoint/pacer.h"
#include "sweep/sweeper.h"

namespace wharf {

class Checkpointer {
 public:
  // Paced checkpoints keep step with the commits. Urgent ones go at full speed, start however short the
  // log is, and are quicker to take over.
  enum class Pace { paced, urgent };
  using Step = CheckpointStep;

  Checkpointer(const Log& log, const FileSet& files, const OwnSlot& slot, Appender& appender);

  // One bounded piece of work. After an error the checkpoint starts again from the last synced page.
  Step step(Pace pace, const Deadline& deadline);
  void abandon() noexcept;

 private:
  bool try_take_turn(platform::Nanos patience);
  bool begin(Pace pace);
  void list_pages();
  void skip_synced_pages();
  std::span<const PageId> next_runs(size_t runs) const;
  ByteSpan build_images(std::span<const PageId> burst);
  void write_or_carry(std::span<const PageId> burst, ByteSpan images, const Deadline& deadline);
  void write_run(PageRun run, ByteSpan images);
  platform::Nanos write_back(std::span<const PageId> burst);
  void carry(PageId id, ByteSpan image, const Deadline& deadline);
  void sync_main();
  void publish_progress(PageId end);
  void finish(const Deadline& deadline);

  const Log& log_;
  const FileSet& files_;
  const Region& region_;
  Slot& slot_;
  platform::File main_file_;
  Lease turn_;
  RetainedWriter retained_;
  ImageBuilder builder_;
  Carrier carrier_;
  CheckpointPacer pacer_;
  Buffer images_;

  // The checkpoint in progress, if it has a target.
  Horizon horizon_;
  CheckpointPlan plan_;
  LogPosition noted_target_{};  // in the file's header, before our first page
  std::vector<PageId> pages_;   // in order, and without page 1
  size_t done_ = 0;
  size_t synced_ = 0;
  PageRun writing_back_;
};

}  // namespace wharf
