#include "host/founding.h"

#include "host/enrolment.h"
#include "host/inquiry.h"
#include "host/succession.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);
constexpr const char* seeker_file_name = "seeks-quorum";

}  // namespace

Founding::Founding(const Home& home, RealEngine& engine, RelayOptions options, Duty duty)
    : home_(home), engine_(engine), options_(std::move(options)), duty_(duty) {
  (void)Etcd(options_.etcd, {});  // which checks the URLs
  if (engine_.allows_writes()) note_unseated(home_, engine_.last().epoch);
  if (is_candidate()) engine_.suspend();
  home_.replace(seeker_file_name, "");
}

bool Founding::is_candidate() const {
  return was_unseated(home_, engine_.last().epoch);
}

Founding::Answers Founding::ask(const RelayOptions& options, uint64_t epoch) {
  Answers answers;
  try {
    answers.etcd = std::make_unique<Etcd>(options.etcd, options.database);
    answers.has_record = answers.etcd->find().has_value();
  } catch (const Refused& refused) {
    answers.etcd_failure = refused.what();
  }
  answers.peers = greet_as_primary(options, epoch);
  return answers;
}

bool Founding::tend(Time now) {
  if (!answers_.valid()) {
    if (now < ask_at_ || !engine_.has_database()) return false;
    RelayOptions asked = options_;
    asked.database = engine_.database_id();
    for (const auto& [name, address] : home_.standbys()) asked.join.push_back(address);
    if (!is_candidate()) asked.join.clear();
    answers_ = std::async(std::launch::async, ask, std::move(asked), engine_.last().epoch);
  }
  if (answers_.wait_for(Time()) != std::future_status::ready) return false;
  ask_at_ = now + ask_gap;
  const Answers answers = answers_.get();
  if (is_candidate()) yield_if_replaced(home_, engine_, answers.peers, options_.log);
  if (answers.has_record) return true;
  const std::string before = std::exchange(obstacle_, obstacle_in(answers));
  if (obstacle_.empty()) {
    try {
      found(*answers.etcd, 0);
      return true;
    } catch (const Refused& refused) {
      obstacle_ = refused.what();
    }
  }
  if (obstacle_ != before) options_.log(problem());
  return false;
}

// Empty if there is none.
std::string Founding::obstacle_in(const Answers& answers) const {
  if (!answers.etcd_failure.empty()) return answers.etcd_failure;
  if (!is_candidate()) return "start the primary's relay with --etcd too, or promote this host";
  std::map<Name, std::string> unheard = home_.standbys();
  std::string silent;
  for (const auto& [address, theirs] : answers.peers) {
    if (!theirs) {
      if (std::ranges::count(options_.join, address) != 0) silent = address;
      continue;
    }
    if (!theirs->etcd.empty()) return is_in_unlisted_quorum(theirs->from);
    if (theirs->leads) return "'" + theirs->from + "', which this host replaced, has yet to step down";
    unheard.erase(theirs->from);
  }
  if (silent.empty() && unheard.empty()) return {};
  return concat(silent.empty() ? unheard.begin()->second : silent,
                " does not answer, and may have been promoted; start its relay or, if it is lost, run `wharf "
                "cluster promote` here");
}

void Founding::found(Etcd& etcd, uint64_t epoch_min) {
  if (duty_ != Duty::vote) throw Refused("the first member of a cluster must vote");
  Record record = Record::found(options_.name, options_.address, engine_.confirmed());
  record.epoch = std::max(record.epoch, epoch_min);
  etcd.create(record);
}

void Founding::force() {
  engine_.check_may_lead();
  Etcd etcd(options_.etcd, engine_.database_id());
  if (etcd.find()) throw Refused("etcd has a quorum of this database, which this host is about to join");
  found(etcd, epoch_by_clock());
}

std::string Founding::problem() const {
  return printable("the relay was given etcd, but no quorum has been founded: " + obstacle_);
}

bool seeks_quorum(const Home& home) {
  return home.read(seeker_file_name).has_value();
}

void stop_seeking_quorum(const Home& home, RealEngine& engine, const CopyServer::Log& log) {
  if (was_unseated(home, engine.last().epoch)) {
    engine.resume();
    log("no quorum was founded, and this relay has no --etcd, so this host confirms commits alone again");
  }
  forget_unseated(home);
  home.remove(seeker_file_name);
}

}  // namespace wharf::cluster
