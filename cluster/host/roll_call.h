// How a primary of lagging standbys, which nobody had open for a while, finds out whether one of them was promoted meanwhile.
// Until then it neither answers nor takes writes (may_be_replaced in shared/node.h).
#pragma once

#include <future>

#include "host/home.h"
#include "host/inquiry.h"
#include "host/real_engine.h"

namespace wharf::cluster {

class RollCall {
 public:
  RollCall(const Home& home, RealEngine& engine, RelayOptions options)
      : home_(home), engine_(engine), options_(std::move(options)) {}

  // Call it often. A thread does the waiting. Throws Refused or Error.
  void tend(const Status& status, Time now);
  std::string problem() const;  // for the status

 private:
  const Home& home_;
  RealEngine& engine_;
  RelayOptions options_;
  std::map<Name, std::string> missing_;
  std::future<Greetings> greetings_;
  Time ask_at_{};
};

}  // namespace wharf::cluster
