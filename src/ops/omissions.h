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

  // The same for work that can be repeated, so that a failure which passes costs nothing.
  bool spare_after_retries(const auto& work) {
    for (int retries = 0; retries < retries_max; ++retries) {
      if (!caught(work, Errc::corrupt, Errc::io)) return true;
    }
    return spare(work);
  }

  const std::optional<Error>& first() const { return first_; }

  void note(const Error& error) {
    if (!first_) first_ = error;
  }

  void report() const {
    if (!first_) return;
    throw Error(first_->code(), concat(first_->what(), ". All else has been compacted, but erased rows may ",
                                       "remain in that page's table and in the pages stored beside it"));
  }

 private:
  static constexpr int retries_max = 2;

  std::optional<Error> first_;
};

}  // namespace wharf::ops
