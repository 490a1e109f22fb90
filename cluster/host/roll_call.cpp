#include "host/roll_call.h"

#include "files/quorum_file.h"
#include "host/succession.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);
constexpr const char* waiver_file_name = "skips-roll-call";

}  // namespace

void require_roll_call(const Home& home) {
  if (home.standbys().empty() || home.read(waiver_file_name)) return;
  caught([&] { home.replace(standbys_file_name, ""); }, Errc::no_space);
}

void waive_roll_call(const Home& home) {
  home.remove(standbys_file_name);
  caught([&] { home.replace(waiver_file_name, ""); }, Errc::no_space);
}

void end_roll_call_waiver(const Home& home) {
  if (home.remove(waiver_file_name)) require_roll_call(home);
}

// A standby counts if it follows this host, or has yet to reach its epoch. One that has parted within that epoch shows that this
// host's files were put back.
void RollCall::tend(const Status& status, Time now) {
  if (!engine_.may_be_replaced()) return;
  const uint64_t epoch = engine_.last().epoch;
  missing_ = home_.standbys();
  for (const auto& [name, standby] : status.standbys) {
    if (!standby.has_parted) missing_.erase(name);
  }
  if (greetings_.valid() && greetings_.wait_for(Time()) == std::future_status::ready) {
    ask_at_ = now + ask_gap;
    const Greetings greetings = greetings_.get();
    if (yield_if_replaced(home_, engine_, greetings, options_.log)) return;
    for (const auto& [address, theirs] : greetings) {
      if (theirs && theirs->etcd.empty() && theirs->epoch < epoch) missing_.erase(theirs->from);
    }
  }
  if (missing_.empty()) return engine_.keep_place();
  if (greetings_.valid() || now < ask_at_) return;
  RelayOptions asked = options_;
  asked.database = engine_.database_id();
  asked.join.clear();
  for (const auto& [name, address] : missing_) asked.join.push_back(address);
  greetings_ = std::async(std::launch::async, greet_as_primary, std::move(asked), epoch);
}

std::string RollCall::problem() const {
  std::string names;
  for (const auto& [name, address] : missing_) names += (names.empty() ? "" : ", ") + name;
  return printable(
      "this host may have been replaced, and neither answers nor commits until these follow it: " + names +
      ". If none was promoted, run `wharf cluster promote` here, or remove those that are lost");
}

}  // namespace wharf::cluster
