// How a process polls for news that rings no bell, such as the end of a failover. Its naps grow with its wait, so it hears the news an
// eighth of that wait late at most, and a crowd that has waited long takes little from the work that it waits for.
#pragma once

#include "shared/deadline.h"

namespace wharf {

// For one wait, by one thread.
class Backoff {
 public:
  explicit Backoff(platform::Nanos first_nap) : first_nap_(first_nap) {}

  void sleep(const Deadline& deadline) {
    const platform::Nanos now = platform::now();
    if (began_ == 0) began_ = now;
    sleep_after(now - began_, first_nap_, deadline);
  }
  // For a caller that knows how long it has waited.
  static void sleep_after(platform::Nanos waited, platform::Nanos first_nap, const Deadline& deadline) {
    platform::sleep_for(std::max(first_nap, deadline.nap(waited / nap_share)));
  }

 private:
  static constexpr platform::Nanos nap_share = 8;

  platform::Nanos first_nap_;
  platform::Nanos began_ = 0;
};

}  // namespace wharf
