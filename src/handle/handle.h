// The handle: versioned, durable pages shared by many processes. It knows nothing of keys.
//
// Transactions and operations reach the layers below through this and lane.h. They change no shared state
// but Handle::upper_area.
#pragma once

#include <exception>

#include "attach/session.h"
#include "checkpoint/packer.h"
#include "checkpoint/placer.h"
#include "handle/given_positions.h"
#include "handle/idle_pool.h"
#include "handle/lane.h"
#include "handle/maintenance.h"
#include "handle/outcomes.h"
#include "wharf/stats.h"

namespace wharf {

struct Diagnosis;

// One attachment to a database. Thread-safe. Lanes must be destroyed before it.
// In a forked child it and its lanes must be neither used nor destroyed: open another.
class Handle {
 public:
  // Unpins a lane, ends its exclusivity and keeps it, with its warm cache, for the next caller.
  struct ReturnLane {
    Handle* handle;
    void operator()(Lane* lane) const noexcept;
  };
  using LanePtr = std::unique_ptr<Lane, ReturnLane>;

  Handle(const Location& location, const Options& options);
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle();  // the last one to close leaves everything in the main file, if its timeout allows

  struct CloseFailure {
    std::exception_ptr cause;  // null if there was none
    bool flushed = false;      // whether its deferred commits are durable
  };
  void report_close_to(CloseFailure& failure) { close_failure_ = &failure; }  // which must outlive this

  void start_tending() {
    if (!session_.is_frozen()) {
      maintenance_.start(outcomes_.death_watch().take_seat(!options().read_only));
      session_.parking().park(region());
    }
    session_.end_opening();
  }
  void before_transaction() {
    if (!session_.is_frozen()) maintenance_.before_transaction();
  }

  LanePtr lane(SlotUse use = SlotUse::counted);
  // For a part of one call. The limit on snapshots does not refuse it.
  LanePtr brief_lane() { return lane(SlotUse::helping); }
  std::unique_ptr<Lane> cold_lane();  // with an empty cache, so that it reads what the files hold

  const std::string& path() const { return files().path(); }  // resolved
  const ErrorLog& errors() const { return files().errors(); }
  const diag::Recorder& diag() const { return region().diag(); }
  const Options& options() const { return session_.options(); }
  void check_has_write_access() const;  // Errc::read_only unless it has
  void check_writable() const;          // the same, and Errc::not_primary on a standby
  bool lacked_membership() const { return lacked_membership_; }  // at its open; see freshness.h
  uint32_t body_bytes() const { return region().page_bytes() - sizeof(PageHeader); }
  uint32_t commit_pages_max() const { return wharf::commit_pages_max(region()); }
  Deadline deadline() const { return session_.deadline(); }  // the handle's timeout, from now

  LogPosition ordered() const;
  LogPosition durable() const;
  LogPosition confirmed() const;    // see shared/confirmed.h
  bool is_being_rewritten() const;  // by a relay, so that a new snapshot would wait
  // Calls `ask(history)`. It takes a snapshot only if the answer needs one.
  Finding ask_history(const std::function<Finding(const History&)>& ask);
  Finding find(Ticket ticket);             // see Outcomes::find
  Finding find_with_nonce(Ticket ticket);  // the same, with the point that a caller gets
  Outcomes& outcomes() { return outcomes_; }
  void offer_to_flush() {  // for all processes, after a commit of this handle's
    if (keeper_.works_for_all()) outcomes_.offer_to_flush();
  }
  GivenPositions& given_positions() { return given_positions_; }
  // These two are steps of `settle` (settle.h). The first gives Errc::outcome_unknown.
  void check_files_after_flush();
  void get_past_damage(const Deadline& deadline) { keeper_.get_past_damage(deadline); }
  // Sleeps until the confirmed position is above `position`, or for at most `longest`. It may return early.
  void await_commit_after(LogPosition position, platform::Nanos longest);
  void checkpoint(const Deadline& deadline);  // of all that is ordered, but for a standby's tail
  void give_up_kept_log();                    // for a relay that has filled the disk
  // Every root that stores a later commit has these flags (store/root.h). So to make them durable, commit and checkpoint.
  void require_features(uint64_t features) { region()->checkpoint.require(features); }

  Incarnation incarnation() const { return region().incarnation(); }
  // It may take system calls. In a crowd it can stay true for a while after a death. Once false, it stays false.
  bool alive(Incarnation incarnation) const { return region().alive(incarnation); }

  // Shared memory for the layers above, 64-byte aligned. It is all zeros after the first opener's open.
  MutableBytes upper_area() const { return region().upper_area(); }  // at least 256 KiB

  // For operations that read the log or work on the files themselves.
  const Log& log() const { return session_.log(); }
  const FileSet& files() const { return session_.files(); }

  std::unique_ptr<Placer> placer();

  // For a compaction.
  bool has_snapshot_before(LogPosition position) const;
  std::string describe_oldest_reader() const;
  Packer packer(Packer::Caller caller);

  Stats stats() const;
  std::vector<Attachment> attachments() const;
  Diagnosis diagnose() const;

 private:
  const Region& region() const { return session_.region(); }
  std::unique_ptr<Lane> new_lane(SlotUse use);

  CloseFailure* close_failure_ = nullptr;
  const bool is_for_relay_;
  bool lacked_membership_ = false;
  Session session_;
  LogKeeper keeper_;
  HandleLivenessFutex liveness_futex_{region()};
  Outcomes outcomes_{log()};
  GivenPositions given_positions_{log()};
  IdlePool<Lane>
      idle_lanes_;  // destroyed before the outcomes, which pass on the commits that lanes leave unflushed
  Maintenance maintenance_{log(), files(), session_.marks_for_checkpoints(), session_.handover(),
                           session_.parking()};
};

}  // namespace wharf
