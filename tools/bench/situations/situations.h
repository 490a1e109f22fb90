// What the situations share. Each file lists its own by name.
#pragma once

#include "gateway/run.h"

namespace bench::gateway {

struct Entry {
  std::string summary;
  std::function<std::unique_ptr<Situation>(const Settings&, const std::string& argument)> make;
};
using Catalogue = std::map<std::string, Entry>;

// An entry whose situation is constructed from `fixed`, after the settings and the argument if it takes them.
template <typename Kind, auto... fixed>
Entry entry(const std::string& summary) {
  return {summary,
          []([[maybe_unused]] const Settings& settings, [[maybe_unused]] const std::string& argument) {
            if constexpr (std::is_constructible_v<Kind, decltype(fixed)...>) {
              return std::make_unique<Kind>(fixed...);
            } else {
              return std::make_unique<Kind>(settings, argument, fixed...);
            }
          }};
}

Catalogue archive_situations();
Catalogue command_situations();
Catalogue exclusive_situations();
Catalogue feed_situations();
Catalogue group_situations();
Catalogue reader_situations();
Catalogue standby_situations();
Catalogue step_situations();
Catalogue watcher_situations();
Catalogue writer_situations();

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
