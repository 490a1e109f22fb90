// How a cluster of lagging standbys comes to have a quorum, on a host whose relay was given etcd.
//
// Such a host confirms nothing alone. Its primary becomes a *candidate*, which holds its writers, and founds the quorum once etcd
// and every other host have answered. Until etcd has the record, a relay that is started without etcd takes all of that back.
#pragma once

#include <future>

#include "host/home.h"
#include "host/inquiry.h"
#include "host/real_engine.h"
#include "net/relay.h"

namespace wharf::cluster {

// Everything here throws Refused or Error.
class Founding {
 public:
  Founding(const Home& home, RealEngine& engine, RelayOptions options, Duty duty);

  // Says whether etcd has a record now, which the host must then join. Call it often. A thread does the waiting.
  bool tend(Time now);
  // Stores a record with this host as its only voter, whatever the others hold.
  void force();
  std::string problem() const;  // for the status

 private:
  struct Answers {
    Greetings peers;             // only a candidate asks them
    std::unique_ptr<Etcd> etcd;  // which has found a member that answers
    bool has_record = false;
    std::string etcd_failure;
  };

  static Answers ask(const RelayOptions& options, uint64_t epoch);
  bool is_candidate() const;
  std::string obstacle_in(const Answers& answers) const;
  void found(Etcd& etcd, uint64_t epoch_min);

  const Home& home_;
  RealEngine& engine_;
  RelayOptions options_;
  Duty duty_;
  std::future<Answers> answers_;
  Time ask_at_{};
  std::string obstacle_ = "it is asking etcd and the other hosts";
};

// Whether this host's last relay was given etcd.
bool seeks_quorum(const Home& home);
// For a relay that is given none.
void stop_seeking_quorum(const Home& home, RealEngine& engine, const CopyServer::Log& log);

}  // namespace wharf::cluster
