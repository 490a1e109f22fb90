// The pager: versioned, durable pages shared by many processes. It knows nothing of keys.
//
// This is the whole of what trees and transactions use. Everything that is shared between processes, apart
// from Pager::upper_area, is behind it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/page.h"
#include "shared/deadline.h"
#include "wharf/options.h"
#include "wharf/stats.h"

namespace wharf {

// Names one opening of the database by one process. Never 0, and never used again.
using Incarnation = uint64_t;

class Committer;
class Session;

// Where a snapshot starts.
enum class Start {
  durable,  // sees every commit that has returned, and only durable ones
  ordered,  // sees commits that are not durable too. Act on what was read only once they are
  settled,  // the same, with even a commit whose process stopped in the instant after ordering it
};

// The means for one transaction at a time: a slot in shared memory and a private page cache. Any thread
// may use it, one at a time. As a PageReader it reads at the pinned position.
class Lane : public PageReader {
 public:
  // Takes a snapshot, in place of any earlier one. Its pages stay readable until unpin, or until
  // Errc::snapshot_expired. PageRefs from an earlier snapshot stay valid.
  virtual Position pin(Start start) = 0;
  // The same at a durable position that a commit ended at. False, with no snapshot, if a checkpoint has
  // passed it.
  virtual bool pin_at(Position position) = 0;
  virtual void unpin() noexcept = 0;

  virtual Committer& committer() = 0;

  // Returns once `position` is durable, flushing if nobody else is. Else Errc::outcome_unknown.
  virtual void await_durable(Position position, const Deadline& deadline) = 0;

  // Once this returns, and until end_exclusive or this process's death, no other lane orders a commit.
  // No caller starves. Errc::busy names the holder.
  virtual void begin_exclusive(const Deadline& deadline) = 0;
  virtual void end_exclusive() noexcept = 0;

  // Whether the page is known to be the same at the end of the log as at `position`, from the index
  // alone: a few nanoseconds. False may be a false alarm.
  virtual bool unchanged_since(PageId id, Position position) const = 0;

  virtual uint32_t slot() const = 0;  // below limits::slots_max, and no other live lane has it
  virtual void count_conflict() = 0;

 protected:
  using PageReader::PageReader;
};

// One attachment to a database. Thread-safe. Lanes and sinks must be destroyed before it.
// In a forked child it and its lanes must be neither used nor destroyed: open another.
class Pager {
 public:
  // Unpins a lane, ends its exclusivity and keeps it, with its warm cache, for the next caller.
  struct ReturnLane {
    Pager* pager;
    void operator()(Lane* lane) const noexcept;
  };
  using LanePtr = std::unique_ptr<Lane, ReturnLane>;

  Pager(const std::string& path, const Options& options);
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;
  ~Pager();  // the last one to close leaves everything in the main file, if its timeout allows

  LanePtr lane();
  std::unique_ptr<Lane> cold_lane();  // with an empty cache, so that it reads what the files hold
  // `reserved_at` is the position of the first commit that reserved any of the pages to be written.
  std::unique_ptr<DirectPages> sink(Position reserved_at);

  const std::string& path() const;  // resolved
  const Options& options() const;
  void check_writable() const;  // Errc::read_only unless it is
  uint32_t body_bytes() const;
  uint32_t commit_pages_max() const;  // pages that one commit may edit: 512, or 16 at the least
  Deadline deadline() const;          // the handle's timeout, from now

  Position ordered() const;
  Position durable() const;
  // Call before telling the application that its commit is durable. Errc::outcome_unknown if the files are
  // gone.
  void confirm_durable() const;
  void flush_in_background(Position position);  // makes it durable soon, with nobody waiting
  // Sleeps until the durable position is above `position`, or for at most `longest`. It may return early.
  void await_commit_after(Position position, platform::Nanos longest);
  void checkpoint(const Deadline& deadline);

  Incarnation incarnation() const;
  bool alive(Incarnation incarnation) const;  // a system call. Once false, it stays false

  // Shared memory for the layers above, 64-byte aligned. It is all zeros after the first opener's open.
  MutableBytes upper_area() const;  // at least 256 KiB

  const Session& session() const;  // for operations on the files themselves

  Stats stats() const;
  std::vector<Attachment> attachments() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wharf
