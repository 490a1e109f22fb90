#pragma once

#include "log/segment_space.h"
#include "shared/region.h"

namespace wharf::txn {

// On a full disk every checkpoint expires all snapshots, however young. A long body would meet one each time.
class Expiries {
 public:
  explicit Expiries(const Region& region) : region_(region) {}

  bool allow_rerun() {
    if (count_++ == 0) first_at_ = platform::now();
    return is_disk_tight(region_) && (count_ <= reruns_min || platform::now() - first_at_ < platform::second);
  }

  // False if the snapshot has expired during `work`, and the transaction is to run again.
  bool survives(const auto& work) {
    try {
      work();
      return true;
    } catch (const Error& error) {
      if (error.code() != Errc::snapshot_expired || !allow_rerun()) throw;
      return false;
    }
  }

 private:
  static constexpr uint32_t reruns_min = 8;

  const Region& region_;
  uint32_t count_ = 0;
  platform::Nanos first_at_ = 0;
};

}  // namespace wharf::txn
