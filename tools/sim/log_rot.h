// Damage to the log that its two copies must make up for. No client may notice any of it.
//
// With Plan::rot_one_in, extents of one copy turn to garbage at any time. Once a recovery has mended the log, it is the other
// copy's turn. With Plan::garbles_in_flight, a power cut garbles every sector of the log that was being written, but
// that in one copy those with new records or zeros stay old.
//
// With Plan::ruins_last_flush, a sector of the last flush goes bad in both copies at a power cut. The open may then be refused.
#pragma once

#include <string_view>

#include "machine/stored_file.h"

namespace wharf::sim {

class World;

class LogRot {
 public:
  explicit LogRot(World& world);

  void at_named_step(std::string_view name);
  void before_power_cut();
  bool is_ruined() const { return is_ruined_; }
  void check_repairs(uint64_t reported) const;  // a sound disk must not get the blame

  // Files that are put back bring their damage with them, so it must be that copy's turn again. The checks expect each recovery
  // of those files to end at the same place, but a torn flush may have left an unconfirmed commit in that copy alone. So they do
  // not rot until a recovery has mended them, or someone commits.
  uint32_t rotting_copy() const { return copy_; }
  void put_back(uint32_t rotting_copy) {
    copy_ = rotting_copy;
    awaits_mending_ = true;
  }

 private:
  std::vector<StoredFile*> logs() const;
  void rot(StoredFile& log);
  void ruin_last_flush();

  World& world_;
  Random random_;
  uint32_t copy_;
  std::vector<uint64_t> last_flush_;  // its sectors
  bool is_ruined_ = false;
  bool has_rotted_ = false;
  bool awaits_mending_ = false;
  // The disk has failed to store the other for a recovery, and none has mended it since. Rot would make both bad.
  bool is_only_copy_ = false;
  bool may_have_hidden_damage_ = false;  // from the last recovery, since it may have come after the read
};

}  // namespace wharf::sim
