// A step is some writes to free blocks of the main file, and one new root. Every change to the file is one.
//
//  1. Holding the fence, load the newest root, and wait until its record is durable. Only then are the blocks
//     that it dropped free.
//  2. Take no block that another has announced. Whoever announces later fails its recheck.
//  3. For each write: announce the blocks, recheck the fence, write, withdraw.
//  4. Write the changed metadata blocks and the root in the same way, and then the tally (files/overwriting.h), and sync.
//  5. See that the file is marked in use, since the next step may reuse the blocks of a closed mark's root.
//  6. Read the head, check the fence, and order the record that names the root by the head's swap.
//  7. Once that is durable, raise the horizon to the root's. If we stop first, the next step does it.
//
// Nothing that any root in force reaches is ever written. So a step that is dropped, at any point, leaves
// nothing to undo, and a late write harms nothing.
#pragma once

#include "checkpoint/courtesy.h"
#include "checkpoint/fence.h"
#include "files/marks.h"
#include "files/overwriting.h"
#include "read/page_builder.h"
#include "store/root_writer.h"
#include "store/version.h"

namespace wharf {

// 8 MiB: what a takeover may waste, and one sync must write.
inline constexpr uint32_t segments_per_step = 2;
// The map's changed metadata blocks are all written as a step ends, so it ends before they would be a long burst.
inline constexpr uint64_t metadata_bytes_per_step = 1 << 20;

// What one handle makes its steps with.
struct StepTools {
  StepTools(const Log& shared_log, const FileSet& file_set, Marks& session_marks, const OwnSlot& own_slot,
            Appender& own_appender);

  void show_progress() {
    courtesy.offer_core();
    fence.renew();
  }

  const Log& log;
  const FileSet& files;
  Marks& marks;
  Slot& slot;
  Appender& appender;
  Grid grid;
  platform::File writer;  // its sync hears of every failed write-back since its last
  Fence fence;
  PageBuilder pages;
  Courtesy courtesy{log.region()};
  uint64_t cost = 0;  // of all that its steps have sent to the disk; see request_cost
  // For a first opener whom nobody has joined yet. No late write can come
  // then, so its roots can be named in the file's header, and need no room in the log.
  bool alone = false;
  std::vector<Extent> bad_blocks;  // where writes have failed. Its steps go around them
};

// Every call throws Overtaken once another has taken the fence, as does a write that the next step should make
// elsewhere. After any exception, drop the step.
// A tight one may use the room that is kept for a full disk; see checkpoint/room.h.
class CheckpointStep final : public RootWriter {
 public:
  CheckpointStep(StepTools& tools, const Deadline& deadline)
      : CheckpointStep(tools, load_root(tools, deadline)) {}

  void overwrite(Extent blocks, ByteSpan bytes) override;  // which are free in the last root
  void show_progress() override { tools_.show_progress(); }
  void note_dropped_pages() override { drops_pages_ = true; }
  void note_delta_run(const DeltaRunRef& written, size_t rank, const PageVersions& versions) override {
    tools_.pages.masks().leave(written, rank, versions);
  }
  void note_damage() override {
    tools_.fence.check();  // what a successor has reused since is no damage
    region_->counters.damaged_reads.add();
  }

  // These two give disk space back, from past the end. While a truncate is announced, nobody takes the fence.
  // Either is put off if the blocks have come to be needed, or another compaction is late with its call.
  enum class Punch { done, failed, put_off };  // after a failure, some of their bytes may be left
  [[nodiscard]] Punch punch(Extent blocks);
  [[nodiscard]] bool truncate(uint32_t blocks);

  // Those that need versions from before the root's target. Raise the shared target to that first.
  Snapshots open_snapshots();
  uint64_t retention_cap() const { return retention_cap_; }  // of those that this last returned

  void sync();
  // The first write to a block changes the file's extents, which must not stay unsynced (checkpoint/room.h).
  void before_rest();
  // `is_allowed` is asked after the head was read, so it speaks for all that is ordered before the root. If it says no,
  // this throws Overtaken.
  void publish(const Deadline& deadline, const std::function<bool()>& is_allowed = {});

 private:
  struct Last {
    RootRef ref;
    Root root;
    LogPosition stored_target;  // before Root::start_at
  };

  // The start of a write.
  struct Written {
    uint64_t offset;
    std::array<char, 64> bytes;
  };

  CheckpointStep(StepTools& tools, Last last);
  static Last load_root(StepTools& tools, const Deadline& deadline);
  void raise_horizon();
  void await_next_request();
  void write_or_shun(uint64_t offset, ByteSpan bytes);
  void check_write_before(uint64_t offset, ByteSpan bytes);
  void check_is_still_there(const std::optional<Written>& written);
  void sync_with_tally();
  bool give_back(Extent blocks, const std::function<void()>& call);
  bool call_announced(Extent blocks, const std::function<void()>& call);
  void make_room(uint32_t end) override;
  void inspect(std::span<const Copies> places) override;
  void log_root(const RootRef& ref, const Deadline& deadline, const std::function<bool()>& is_allowed);

  StepTools& tools_;
  const Region& region_;
  uint32_t first_new_block_;
  LogPosition stored_target_;
  uint64_t retention_cap_ = 0;
  std::optional<uint64_t>
      space_before_growth_;  // the file's, if new blocks have been written since the last sync
  std::optional<Written> last_written_;
  bool drops_pages_ = false;
  bool tally_may_go_back_ = false;  // since an earlier holder has yet to write its own
};

}  // namespace wharf
