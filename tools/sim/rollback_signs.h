// What a machine shows when it has been rolled back with its memory. Nothing is really undone. But a snapshot could have
// been taken at any earlier time, so a commit that begins after a sign must not have a tag that was in use before it.
// With no sign, a commit must not have the nonce of another.
#pragma once

#include <map>
#include <set>

#include "platform/process.h"
#include "tree/nonces.h"

namespace wharf::sim {

class World;

class RollbackSigns {
 public:
  explicit RollbackSigns(World& world) : world_(world) {}

  void give_one();
  uint64_t draw_for_new_nonce();  // so that none is repeated by chance
  void check_commit(uint64_t epoch, platform::Nanos began);

  platform::Nanos date_ahead() const { return date_ahead_; }  // of the uptime
  uint64_t reseeds() const { return reseeds_; }
  uint64_t device_events() const { return device_events_; }

 private:
  World& world_;
  platform::Nanos date_ahead_ = 0;
  uint64_t reseeds_ = 0, device_events_ = 0;  // until the first new generation, the machine shows neither
  std::map<uint64_t, platform::Nanos>
      outdated_at_;          // by tag: the first sign since it was seen, if there has been one
  std::set<uint64_t> seen_;  // the points' epochs, with their nonces
  std::set<tree::Nonce> drawn_;
};

}  // namespace wharf::sim
