// Compaction goes around what it cannot read, does all the rest, and fails only then. A backup may go around it too.
#pragma once

#include "base/fail.h"

namespace wharf::ops {

class Omissions {
 public:
  // Runs `work`, and says whether it met no damage.
  bool spare(const auto& work) {
    const std::optional<Error> error = caught(work, Errc::corrupt, Errc::io);
    if (error) note(*error);
    return !error;
  }

  void note(const Error& error) {
    if (!first_) first_ = error;
  }

  void report() const {
    if (!first_) return;
    throw Error(first_->code(), concat(first_->what(), ". All else has been compacted, but erased rows may ",
                                       "remain in that page's table and in the pages stored beside it"));
  }

 private:
  std::optional<Error> first_;
};

}  // namespace wharf::ops
