// A feed's times never fall, so a commit whose clock is behind the last one's gets that one's time. Then either of the
// two is dated wrongly, and no time near them tells which commits came before it.
#pragma once

#include "tree/root_record.h"

namespace wharf::feed {

// The times from the lowest that a fallen clock showed to the highest that one fell from. Zeros if none has fallen.
// Releases before 0.8 neither read nor change it.
struct Falls {
  static constexpr size_t offset = 448;  // in the root page's body

  static Falls read(PageReader& pages);
  void write(PageEditor& pages) const;
  static void note(PageEditor& pages, uint64_t last);  // for a commit that seems to be earlier than the last

  // Whether a fall may have misdated either of two commits in a row, which have these times.
  bool touches(uint64_t earlier, uint64_t later) const { return earlier <= high && low < later && high != 0; }

  uint64_t low = 0;
  uint64_t high = 0;
};

}  // namespace wharf::feed
