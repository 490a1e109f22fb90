// What a read-only handle has of a database of format 1, which it must not upgrade.
//
// The handle works alone on a stand-in: an empty database of format 2 in memory, with the same id, geometry and
// position. Only its pages come from here.
#pragma once

#include <memory>

#include "legacy/format1/older_release.h"
#include "legacy/format1/source.h"
#include "shared/deadline.h"

namespace wharf::format1 {

class View {
 public:
  // Null if `main` has lost its name. Otherwise it holds a lock that keeps older releases' writers out.
  static std::unique_ptr<const View> open(const platform::File& main, const Deadline& deadline);
  View(const platform::File& main, const Header& header);

  platform::File make_stand_in() const;
  const Source& source() const { return source_; }
  // For a new snapshot, which would miss whatever was committed after an upgrade.
  void check_is_current() const;

 private:
  const platform::File& main_;
  ReaderLock lock_;
  Header header_;
  Source source_;
};

}  // namespace wharf::format1
