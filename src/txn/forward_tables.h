// The two tables in which a cluster notes the commits that its hosts have forwarded (forward/receipts.h). They are in no
// listing and no feed. To a release that does not know them they are tables like any other.
#pragma once

#include "wharf/wharf.h"

namespace wharf::txn {

inline constexpr Bytes channels_table = "__wharf_channels__";
inline constexpr Bytes receipts_table = "__wharf_receipts__";

inline bool is_forward_table(Bytes name) {
  return name == channels_table || name == receipts_table;
}

}  // namespace wharf::txn
