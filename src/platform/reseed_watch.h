// Tells the reseed that announces a restored machine (vm_generation.h) from those that the kernel makes by itself.
#pragma once

#include <utility>

#include "platform/process.h"
#include "platform/vm_generation.h"

namespace wharf::platform {

// Whether so many reseeds between two uptimes are more than the kernel makes by itself. After a boot's first two minutes, those are
// at least a minute apart, and no other reseed moves them. So this is never true by chance, however late the caller looked.
constexpr bool are_too_many_reseeds(uint64_t count, Nanos from, Nanos to) {
  constexpr Nanos gap_min = 59 * second, steady_from = 121 * second;
  return from >= steady_from && to >= from && count > static_cast<uint64_t>((to - from) / gap_min) + 1;
}

// Finds such reseeds, for one who looks often. One that comes just as the kernel's own is due shows only with that.
class ReseedWatch {
 public:
  // The count was read between the two uptimes.
  bool note(uint64_t count, Nanos before, Nanos after) {
    const Look last = std::exchange(last_, {count, before});
    if (count == last.count || last.count == 0) return false;
    const Look earlier = std::exchange(before_rise_, last);
    const auto has_too_many_since = [&](Look look) {
      return are_too_many_reseeds(count - look.count, look.at, after);
    };
    return has_too_many_since(last) || has_too_many_since(earlier);
  }
  uint64_t count_signs() {
    const Nanos before = uptime();
    const uint64_t count = counter_.read();
    if (note(count, before, count == last_.count ? before : uptime())) ++signs_;
    return signs_;
  }

 private:
  struct Look {
    uint64_t count = 0;
    Nanos at = 0;
  };

  ReseedCounter counter_;
  Look last_;
  Look before_rise_;
  uint64_t signs_ = 0;
};

}  // namespace wharf::platform
