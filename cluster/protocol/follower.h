// A standby's side of the stream, for one term of one run.
//
// It starts from its confirmed commit, which every later primary has. It passes over the commits that it already
// holds, and undoes its own only at the first that differs: what it holds beyond `confirmed` may have been
// confirmed elsewhere, on its word.
#pragma once

#include "protocol/links.h"
#include "protocol/read_queue.h"
#include "protocol/status.h"

namespace wharf::cluster {

class Follower {
 public:
  // `first` was sent after this run began.
  Follower(const Context& context, Name primary, const Append& first);

  // These throw Refused.
  void receive(const Context& context, const Append& append);
  void receive(const Context& context, const CopyPart& part);
  void receive(const Synced& synced);
  void prove_sync() { proven_sync_ = marked_sync_; }  // see Participant::note_bytes_after_mark
  // See Participant::hear. True if these bytes stand for the primary's heartbeats, which are queued behind them.
  bool hear(const Context& context, const Name& peer, Links& links);

  // Whether it has synced all that the primary had ordered at some moment of this run.
  bool has_caught_up(const Engine& engine) const;
  void step(const Context& context, bool sure, bool linked);

  uint64_t term() const { return term_; }
  const Name& primary() const { return primary_; }
  bool needs_copy() const { return matched_.number < copy_needed_to_; }
  bool is_on_primarys_branch() const { return matched_.term == term_; }  // so this term undoes nothing more
  Time heard_at() const { return heard_at_; }
  void describe(const Engine& engine, Status& status) const;

 private:
  bool is_worth_sending(const Context& context, const Ack& ack) const;
  void mark_sync(const Context& context);
  uint64_t synced(const Engine& engine) const;
  bool pass_confirmed(const Engine& engine);
  bool advance_to(const Engine& engine, const Point& point);

  Name primary_;
  uint64_t term_;
  uint64_t goal_;
  Point matched_;
  uint64_t round_ = 0;
  uint64_t primary_confirmed_ = 0;
  uint64_t primary_synced_ = 0;  // if the two are a majority
  uint64_t marked_sync_ = 0;
  uint64_t proven_sync_ = 0;
  uint64_t copy_needed_to_ = 0;  // the primary's log starts after this commit, which is not here
  Time copy_request_due_{};
  // Whether a part came too early. The primary ignores the first request for a part that it has sent ahead.
  bool has_dropped_part_ = false;
  Time heard_at_{};
  // By commit number. The first has the primary's answers after a round. The second is quicker, unless this disk lags.
  ReadQueue reads_;
  ReadQueue reads_by_sync_;
  ReadQueue drains_;  // by the primary's last commit as it answered
  Ack sent_;
  Time sent_at_{};
  bool owes_round_ = true;
};

}  // namespace wharf::cluster
