// The pages of a database of format 1 or 2, as of its last commit.
//
// Each page is verified as it is read. So if the files are changed later, a read gives the same page or fails.
#pragma once

#include "legacy/recovery.h"

namespace wharf::legacy {

class Source {
 public:
  Source(const platform::File& main, const Header& header) : recovery_(main, header) {}
  virtual ~Source() = default;

  const Recovery& recovery() const { return recovery_; }
  virtual std::optional<RootRef> root() const { return std::nullopt; }  // the newest, in format 2

  // These are thread-safe.
  virtual void read(PageId id, MutableBytes page) const = 0;  // throws unless it is sound
  virtual void prefetch(PageId first, uint32_t count) const = 0;

 protected:
  [[noreturn]] void fail_page_damaged(PageId id) const {
    fail(Errc::corrupt, recovery_.main().path(), "page ", id,
         " is damaged or missing; salvage the database or restore a backup");
  }

  Recovery recovery_;
};

}  // namespace wharf::legacy
