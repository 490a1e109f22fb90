// The one way in which anything is committed. shared/retry.h lists why it goes round, and where it waits.
#pragma once

#include "pager/pager.h"
#include "shared/retry.h"

namespace wharf::txn {

// What is to be committed: a transaction, a chunk of a large one, or some edits of pages.
class Change {
 public:
  virtual ~Change() = default;

  // Does what need not be done in the serial section. `last` is Retry::none at first, and later what sent it
  // back. It is called until it returns Retry::none or Retry::conflict.
  virtual Retry prepare(Retry last) = 0;
  // Edits the newest pages. It may run many times, and be abandoned part-way by an exception, so it must have
  // no other effect. Other committers may be waiting, so keep it short.
  virtual Retry build(PageEditor& pages) = 0;
  virtual Lane& lane() = 0;  // `prepare` may change it. It needs no pin, and keeps any that it has
};

// Gives the change its place in the order, and returns where it ends: for one with no edits, the position
// that it saw. Returns nullopt on a conflict. Then, and if it throws, nothing was ordered.
std::optional<Position> order(Change& change, const Deadline& deadline);

// The same for a `build` that needs no preparing. It returns false for a conflict.
std::optional<Position> order_edits(Lane& lane, const std::function<bool(PageEditor&)>& build,
                                    const Deadline& deadline);

}  // namespace wharf::txn
