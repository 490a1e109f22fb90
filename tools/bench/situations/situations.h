// The makers of every situation, and what they share. catalogue.cpp gives them their names.
#pragma once

#include "gateway/run.h"

namespace bench::gateway {

using SituationPointer = std::unique_ptr<Situation>;

SituationPointer half_stopped();
SituationPointer frozen_group(const Settings& settings, const std::string& argument);
SituationPointer throttled_group(const Settings& settings, const std::string& argument);
SituationPointer stopped_at_steps(const Settings& settings, const std::string& steps);
SituationPointer killed_at_steps(const Settings& settings, const std::string& steps);

enum class HolderKind { plain, with_child, in_namespace };
SituationPointer exclusive_killed(HolderKind kind);
SituationPointer exclusive_stopped();

SituationPointer held_snapshot(bool until_killed);
SituationPointer hot_key();
SituationPointer slow_code();
SituationPointer many_keys();
SituationPointer many_bytes();
SituationPointer point_reads(const Settings& settings, const std::string& argument);
SituationPointer watchers(const Settings& settings, const std::string& argument);
SituationPointer command(const Settings& settings, const std::string& line);
SituationPointer open_commit_close();

// A situation that adds processes. They come after the standard workers.
class WithGuests : public Situation {
 public:
  explicit WithGuests(size_t count, Role role = Role::guest) : count_(count), role_(role) {}

  void adjust_roles(std::vector<Role>& roles) override {
    first_guest_ = roles.size();
    roles.insert(roles.end(), count_, role_);
  }
  bool run_member(Run& run, size_t member) override {
    if (member < first_guest_ || member >= first_guest_ + count_) return false;
    run_guest(run, member);
    return true;
  }
  bool is_over(Run& run) const override {
    for (size_t member = first_guest_; member < first_guest_ + count_; ++member) {
      if (!run.crew().has_ended(member)) return false;
    }
    return true;
  }

 protected:
  virtual void run_guest(Run& run, size_t member) = 0;

  void await_begin(Run& run) const {
    const uint64_t poll_ns = from_seconds(run.board().settings.pause_seconds / 2) + millisecond_ns;
    for (run.await_start(); begin_ns(run.board()) == never_ns;) sleep_for(poll_ns);
    sleep_until(begin_ns(run.board()));
  }
  // Opens the store when the situation begins, so that until then the gateway is as it always is.
  std::unique_ptr<Connection> arrive(Run& run) const {
    await_begin(run);
    return run.store().connect(Access::shared);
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
