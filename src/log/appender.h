// Ordering records. A record is built aside, copied to the slot's staging buffer, and ordered by one
// compare-and-swap on the head. Before that it is nobody's concern; after it, anyone can index and flush it.
#pragma once

#include "log/flusher.h"
#include "log/staging.h"

namespace wharf {

// Appends a record's body to `record`, which holds room for the header. It is told where the record will
// be, and may be called again for another place.
using RecordEncoder = std::function<void(Buffer& record, Position position, StagedAt staged)>;

class Appender {
 public:
  enum class Outcome {
    ordered,
    displaced,     // the head had moved
    staging_full,  // call await_staging
    log_full,      // at the cap, until a checkpoint
    too_large,     // for any segment
  };

  Appender(const Log& log, const OwnSlot& slot);

  // Tries to order a record directly after `head`, opening a new generation first if it does not fit.
  // `head` follows whatever this orders.
  Outcome try_append(Head& head, RecordKind kind, Room room, const RecordEncoder& encode);
  // The same in two steps, for a commit. The first orders nothing, and is false if the record needs
  // another record before it, or more room. The second needs the same head.
  bool try_stage(const Head& head, const RecordEncoder& encode);
  Outcome order_staged(Head& head);
  // Like try_append, at whatever the head is, until it succeeds; returns the record's end. For the log's own
  // records.
  Position append(RecordKind kind, const RecordEncoder& encode, const Deadline& deadline);

  bool fits_a_segment(size_t record_bytes) const {
    return opening_record_bytes + record_bytes < region_.header().segment_bytes;
  }

  // Moves the log on from generation `current`, unless it has moved on already or is at its cap, and
  // waits until that is durable. The new segment's header names the horizon.
  void leave_generation(Generation current, Room room, const Deadline& deadline);

  void await_staging(const Deadline& deadline) { flusher_.await(staging_.blocking(), deadline); }
  void await_durable(Position position, const Deadline& deadline) { flusher_.await(position, deadline); }
  Head settled_head() { return log_.settled_head(record_); }

 private:
  Outcome try_open_generation(Head& head, Room room);
  Outcome try_log_reset(Head& head, StagedAt staged);
  void encode_at(const Head& head, StagedAt staged, const RecordEncoder& encode);
  bool has_room(const Head& head, StagedAt staged);
  bool reset_unlogged() const;
  bool takes_commits(Generation generation);
  void stage(const Head& head, RecordKind kind, Position position, StagedAt staged);
  Outcome order(Head& head, RecordKind kind, Position position, StagedAt staged);
  bool fits(Position position, size_t bytes) const;

  const Log& log_;
  const Region& region_;
  Staging staging_;
  Flusher flusher_;
  Buffer record_;
  Generation open_to_commits_ = 0;
  StagedAt staged_ = 0;  // where record_ was last staged
};

}  // namespace wharf
