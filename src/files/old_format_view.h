// What the engine needs of a database of an earlier format, to read it without upgrading it. legacy/view.h provides it.
//
// The handle works alone on a stand-in: an empty database of this format in memory, with the same id, geometry and
// position. Only its pages come from here.
#pragma once

#include <optional>

#include "base/page.h"
#include "log/root_ref.h"

namespace wharf {

// Thread-safe.
class OldFormatView {
 public:
  virtual ~OldFormatView() = default;

  virtual void read(PageId id, MutableBytes page) const = 0;  // throws unless it is sound
  virtual void prefetch(PageId first, uint32_t count) const = 0;
  // Of the real main file. Format 1 has none, and keeps each page in the block of that number.
  virtual std::optional<RootRef> root() const = 0;
  // Throws if anything may have been committed since the view was made.
  virtual void check_is_current() const = 0;
};

}  // namespace wharf
