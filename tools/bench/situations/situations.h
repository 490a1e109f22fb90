// The makers of every situation, and what they share. catalogue.cpp gives them their names.
#pragma once

#include "gateway/run.h"

namespace bench::gateway {

using SituationPointer = std::unique_ptr<Situation>;

SituationPointer half_stopped();
SituationPointer frozen_group(const Settings& settings);
SituationPointer throttled_group(const Settings& settings);
SituationPointer stopped_at_step(const Settings& settings);
SituationPointer killed_at_step(const Settings& settings);

enum class HolderKind { plain, with_child, in_namespace };
SituationPointer exclusive_killed(HolderKind kind);
SituationPointer exclusive_stopped();

SituationPointer held_snapshot();
SituationPointer hot_key();
SituationPointer slow_code();
SituationPointer many_keys();
SituationPointer many_bytes();
SituationPointer point_reads(const Settings& settings);
SituationPointer open_commit_close();

inline uint64_t situation_begin_ns(const Board& board) {
  return board.start_ns + from_seconds(board.settings.situation_at);
}

inline uint64_t situation_end_ns(const Board& board) {
  return std::min(board.end_ns(), situation_begin_ns(board) + from_seconds(board.settings.situation_seconds));
}

// A situation that adds processes. They come after the standard workers.
class WithGuests : public Situation {
 public:
  explicit WithGuests(size_t count, Role role = Role::guest) : count_(count), role_(role) {}

  void adjust_roles(std::vector<Role>& roles) override {
    first_guest_ = roles.size();
    roles.insert(roles.end(), count_, role_);
  }
  void run_member(Run& run, size_t member) override {
    if (member < first_guest_) return Situation::run_member(run, member);
    run_guest(run, member);
  }

 protected:
  virtual void run_guest(Run& run, size_t member) = 0;

  // Opens the store, and returns when the situation begins.
  static std::unique_ptr<Connection> arrive(Run& run) {
    auto connection = run.store().connect(Access::shared);
    run.await_start();
    sleep_until(situation_begin_ns(run.board()));
    return connection;
  }
  Histogram guest_waits(const Board& board) const {
    Histogram waits;
    for (const Slot& slot : board.slots.subspan(first_guest_, count_)) waits.add(slot.waits);
    return waits;
  }
  size_t first_guest() const { return first_guest_; }

 private:
  size_t count_;
  Role role_;
  size_t first_guest_ = 0;
};

}  // namespace bench::gateway
