// Compaction's work on the blocks of the main file. No page changes, so all of it is steps (checkpoint_step.h), made
// between sweeps with the turn given up after each. Stopping anywhere leaves nothing to undo.
//
// Punching and truncating are announced like writes, so no step takes the blocks that a late one would hit.
#pragma once

#include <functional>

#include "checkpoint/log_keeper.h"
#include "tree/run.h"

namespace wharf {

class Packer {
 public:
  struct Caller {
    std::function<Deadline()> deadline;           // for one step, from now
    std::function<void(uint64_t bytes)> on_step;  // called without the turn, so it may sleep or throw
    std::function<PageId()> page_count;           // after every commit that has been ordered
    std::function<void()> await_late_writers;     // until has_late_writer is false
    std::function<bool()> is_alone;               // whether no other handle has the database open
    std::function<void()> before_drop;  // with the turn. It throws if the pages may no longer be its own
  };

  Packer(const Log& log, const FileSet& files, Marks& marks, LogKeeper& keeper, Caller caller);

  const Grid& grid() const { return tools_.grid; }
  // Errc::io if a group has had to be left as it was, since one of its pages could not be built.
  void check_nothing_was_skipped() const;

  // Forgets whole groups. Nobody may read or create these pages meanwhile, and the log has no changes to them.
  void drop_pages(PageId first, PageId end);
  // Fills pages with zeros, though no commit says so. Nobody may read them, and the log has only whole versions of them. It
  // passes over those below `done_below`, which it raises as it goes.
  void blank_pages(std::span<const tree::Run> runs, PageId& done_below);
  // Once the page count has fallen: stops keeping room for the pages above it.
  void lower_room();

  // Afterwards no block in use has a version that the horizon had passed and no snapshot saw beforehand.
  void rewrite_groups();
  // Moves parts and metadata blocks towards the start, until few blocks below the end are free. It also mends each metadata block
  // that has a bad copy.
  void move_down();
  // Whether an earlier holder of the fence has yet to finish a write.
  bool has_late_writer();
  // Durably punches out what the file does not need, and fills its other free blocks with zeros. Returns the
  // bytes that it gave back.
  uint64_t clear_free_blocks();
  // Cuts off what the file does not need. Until that is done there is no checkpoint and no growth, so beside other
  // handles it is left to the last close.
  void shorten();

  // For a log that lacks disk space: gives it what it needs of the file's headroom (checkpoint/headroom.h). False if there was none.
  bool lend_headroom();

 private:
  enum class Change { drop, rewrite, move };
  enum class Lent { nothing, part, all };

  Lent give_up_from(uint64_t block);
  bool try_step(const Deadline& deadline, const std::function<bool(CheckpointStep&)>& work);
  void with_step(const std::function<void(CheckpointStep&)>& work);
  bool publish_step(Change change, const std::function<void(CheckpointStep&, bool tight)>& work);
  bool change_groups(Change change, std::span<const uint32_t> groups);
  size_t change_some(Change change, std::span<const uint32_t> groups, CheckpointStep& step, bool tight,
                     std::span<const uint64_t> blanks = {});
  uint32_t file_blocks() const;
  uint32_t step_blocks() const;

  const Log& log_;
  const Region& region_;
  LogKeeper& keeper_;
  Caller caller_;
  OwnSlot slot_;
  Appender appender_;
  StepTools tools_;
  uint64_t roots_ = 0;
  bool cannot_punch_ = false;
  std::optional<uint32_t> skipped_group_;
};

}  // namespace wharf
