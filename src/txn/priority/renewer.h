// Keeps a claim going for a slow body or a large commit, but only while its process runs: a pause stops this thread too, and the claim then
// runs out as quickly as any other.
#pragma once

#include "base/hooks.h"
#include "shared/worker.h"
#include "txn/priority/claims.h"

namespace wharf::txn {

class Renewer {
 public:
  // `duration` is the claim's. It is renewed for `in_all`, unless no thread can start.
  Renewer(Claims& claims, Claims::Held claim, platform::Nanos duration, platform::Nanos in_all)
      : claims_(claims), claim_(claim), interval_(duration / 4), until_(platform::now() + in_all - duration) {
    std::ignore = worker_.try_nudge();
  }

  // Returns the claim as it was last renewed.
  Claims::Held stop() {
    worker_.stop();
    return claim_;
  }

 private:
  std::optional<platform::Nanos> renew() {
    const std::optional<Claims::Held> renewed =
        platform::now() < until_ ? claims_.renew(claim_) : std::nullopt;
    if (!renewed) return std::nullopt;
    reached("txn.claim_renewed");
    claim_ = *renewed;
    return interval_;
  }

  Claims& claims_;
  Claims::Held claim_;
  platform::Nanos interval_;
  platform::Nanos until_;
  Worker worker_{claims_.errors(), "priority.renew", [this] { return renew(); }};
};

}  // namespace wharf::txn
