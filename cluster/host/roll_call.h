// How a primary of lagging standbys, which nobody had open for a while, finds out whether one of them was promoted meanwhile.
// Until then it neither answers nor takes writes (may_be_replaced in shared/node.h).
#pragma once

#include <future>

#include "host/home.h"
#include "host/inquiry.h"
#include "host/real_engine.h"

namespace wharf::cluster {

void forget_standbys(const Home& home);  // for a new cluster
// For whoever has locked the home, before it claims the name. A primary that has lost its notes must ask every host.
void note_lost_standbys(const Home& home);
// For a relay, before it opens the database. Earlier releases remembered standbys, but left no note that holds a session.
void require_roll_call(const Home& home);
// No session is held between these two calls: from a promotion with no relay, until a relay has the database open.
void waive_roll_call(const Home& home);
void end_roll_call_waiver(const Home& home);

class RollCall {
 public:
  RollCall(const Home& home, RealEngine& engine, RelayOptions options);

  // Call it often. A thread does the waiting. Throws Refused or Error.
  void tend(const Status& status, Time now);
  std::string problem() const;  // for the status

 private:
  const Home& home_;
  RealEngine& engine_;
  RelayOptions options_;
  bool has_forgotten_;             // its standbys, and so asks each host that there is to join
  std::set<std::string> unheard_;  // the addresses of those that have yet to answer
  std::map<Name, std::string> missing_;
  std::future<Greetings> greetings_;
  Time ask_at_{};
};

}  // namespace wharf::cluster
