#include "host/roll_call.h"

#include "files/quorum_file.h"
#include "host/succession.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);
constexpr const char* waiver_file_name = "skips-roll-call";
constexpr const char* forgotten_file_name = "forgot-standbys";

bool knows_nothing(const Home& home) {
  return home.standbys().empty() && !home.has(no_standbys_file_name);
}

}  // namespace

void forget_standbys(const Home& home) {
  for (const auto& [name, address] : home.standbys()) home.remove_standby(name);
  home.remove(forgotten_file_name);
  home.hold_sessions(false);
}

void require_roll_call(const Home& home) {
  if ((home.standbys().empty() && !home.has(forgotten_file_name)) || home.has(waiver_file_name)) return;
  caught([&] { home.hold_sessions(true); }, Errc::no_space);
}

void waive_roll_call(const Home& home) {
  if (knows_nothing(home)) caught([&] { home.replace(forgotten_file_name, ""); }, Errc::no_space);
  const auto waive = [&] {
    home.hold_sessions(false);
    home.replace(waiver_file_name, "");
  };
  caught(waive, Errc::no_space);
}

void end_roll_call_waiver(const Home& home) {
  if (home.remove(waiver_file_name)) require_roll_call(home);
}

// The note lasts until all have answered, since those that come first would pass for all after a restart.
RollCall::RollCall(const Home& home, RealEngine& engine, RelayOptions options)
    : home_(home),
      engine_(engine),
      options_(std::move(options)),
      has_forgotten_(home_.has(forgotten_file_name) || (engine_.may_be_replaced() && knows_nothing(home_))) {
  if (!has_forgotten_) return;
  unheard_.insert(options_.join.begin(), options_.join.end());
  unheard_.erase(options_.address);
  caught([&] { home_.replace(forgotten_file_name, ""); }, Errc::no_space);
}

// A standby counts if it follows this host, or has yet to reach its epoch. One that has parted within that epoch shows that this
// host's files were put back.
void RollCall::tend(const Status& status, Time now) {
  if (!engine_.may_be_replaced()) return;
  const uint64_t epoch = engine_.last().epoch;
  Names present{options_.name};
  for (const auto& [name, standby] : status.standbys) {
    if (!standby.has_parted) present.insert(name);
  }
  if (greetings_.valid() && greetings_.wait_for(Time()) == std::future_status::ready) {
    ask_at_ = now + ask_gap;
    const Greetings greetings = greetings_.get();
    if (yield_if_replaced(home_, engine_, greetings, options_.log)) return;
    for (const auto& [address, theirs] : greetings) {
      if (!theirs) continue;
      if (theirs->etcd.empty() && theirs->epoch < epoch) present.insert(theirs->from);
      if (unheard_.contains(address) && theirs->from != options_.name)
        home_.add_standby(theirs->from, address);
      unheard_.erase(address);
    }
  }
  missing_ = home_.standbys();
  for (const Name& name : present) missing_.erase(name);
  if (missing_.empty() && unheard_.empty()) return finish();
  if (greetings_.valid() || now < ask_at_) return;
  RelayOptions asked = options_;
  asked.database = engine_.database_id();
  asked.join.assign(unheard_.begin(), unheard_.end());
  for (const auto& [name, address] : missing_) asked.join.push_back(address);
  greetings_ = std::async(std::launch::async, greet_as_primary, std::move(asked), epoch);
}

void RollCall::finish() {
  engine_.keep_place();
  if (!std::exchange(has_forgotten_, false)) return;
  home_.remove(forgotten_file_name);
  if (home_.standbys().empty()) home_.hold_sessions(false);
}

std::string RollCall::problem() const {
  std::string names;
  for (const auto& [name, address] : missing_) names += (names.empty() ? "" : ", ") + name;
  for (const std::string& address : unheard_) names += (names.empty() ? "" : ", ") + address;
  return printable(
      "this host may have been replaced, and neither answers nor commits until these follow it: " + names +
      ". If none was promoted, run `wharf cluster promote` here, or remove those that are lost" +
      (unheard_.empty() ? "" : " from --join"));
}

}  // namespace wharf::cluster
