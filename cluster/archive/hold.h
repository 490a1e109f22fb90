// Keeps pruning away from a base that is being written or restored, and from the log that the restore needs.
//
// A restore puts its hold and then reads the manifest. Pruning removes manifests, then reads the holds, and only then removes
// the rest. So either the restore finds no manifest before it has begun, or pruning sees its hold.
#pragma once

#include "archive/objects.h"

namespace wharf::archive {

using Log = std::function<void(const std::string& line)>;

// Whether a hold's holder has not renewed it for its lifetime. `odometer` is the archive's, as of this moment.
bool has_lapsed(Store& store, const HoldName& hold, const Odometer& odometer);

// Its failures are logged and not thrown, since one who may only read an archive can still restore from it.
class Hold {
 public:
  Hold(Store& store, uint64_t base, Range numbers, Log log);
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold();

  void renew_if_due();
  bool may_have_lapsed() const;

 private:
  void put_up_with(const std::function<void()>& work) const noexcept;

  Store& store_;
  Log log_;
  HoldName name_;
  ClockReading renewed_;
  bool is_stored_ = false;
  bool has_lapsed_ = false;
  platform::Nanos due_ = 0;
};

}  // namespace wharf::archive
