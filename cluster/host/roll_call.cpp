#include "host/roll_call.h"

#include "files/quorum_file.h"
#include "host/glance.h"
#include "host/succession.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);
constexpr const char* waiver_file_name = "skips-roll-call";

}  // namespace

void forget_standbys(const Home& home) {
  for (const auto& [name, address] : home.standbys()) home.remove_standby(name);
  home.set_forgotten(false);
}

// The note lasts until all have answered, since those that come first would pass for all after a restart.
void note_lost_standbys(const Home& home) {
  if (home.has(host_file_name) || !has_database_at(home.database())) return;
  const platform::Path main = home.database().string();
  const std::optional<platform::File> file = platform::File::open_found(main, platform::Access::read);
  // Release 0.6.0 left neither that note nor a mark.
  if (!home.is_new() && !(file && has_lost_relays_notes(main, *file))) return;
  if (glance_at(home.database()).confirms_alone) home.set_forgotten(true);
}

void require_roll_call(const Home& home) {
  if ((home.standbys().empty() && !home.has_forgotten()) || home.has(waiver_file_name)) return;
  caught([&] { home.replace(standbys_file_name, ""); }, Errc::no_space);
}

void waive_roll_call(const Home& home) {
  home.remove(standbys_file_name);
  const auto waive = [&] {
    home.replace(waiver_file_name, "");
    home.claim_name();
  };
  caught(waive, Errc::no_space);
}

void end_roll_call_waiver(const Home& home) {
  if (home.remove(waiver_file_name)) require_roll_call(home);
}

RollCall::RollCall(const Home& home, RealEngine& engine, RelayOptions options)
    : home_(home), engine_(engine), options_(std::move(options)), has_forgotten_(home_.has_forgotten()) {
  if (!has_forgotten_) return;
  unheard_.insert(options_.join.begin(), options_.join.end());
  unheard_.erase(options_.address);
}

// A standby counts if it follows this host, or has yet to reach its epoch. One that has parted within that epoch shows that this
// host's files were put back.
void RollCall::tend(const Status& status, Time now) {
  const bool is_held = engine_.may_be_replaced();
  if (!is_held && !(has_forgotten_ && engine_.allows_writes() && !engine_.has_quorum())) return;
  const uint64_t epoch = engine_.last().epoch;
  Names present{options_.name};
  for (const auto& [name, standby] : status.standbys) {
    if (!standby.has_parted) present.insert(name);
  }
  if (greetings_.valid() && greetings_.wait_for(Time()) == std::future_status::ready) {
    ask_at_ = now + ask_gap;
    const Greetings greetings = greetings_.get();
    if (is_held && yield_if_replaced(home_, engine_, greetings, options_.log)) return;
    for (const auto& [address, theirs] : greetings) {
      if (!theirs) continue;
      if (theirs->etcd.empty() && theirs->epoch < epoch) present.insert(theirs->from);
      if (unheard_.contains(address) && theirs->from != options_.name)
        home_.add_standby(theirs->from, address);
      unheard_.erase(address);
    }
  }
  if (has_forgotten_ && unheard_.empty()) {
    home_.set_forgotten(false);
    has_forgotten_ = false;
  }
  missing_ = is_held ? home_.standbys() : decltype(missing_)();
  for (const Name& name : present) missing_.erase(name);
  if (missing_.empty() && unheard_.empty()) return engine_.keep_place();
  if (greetings_.valid() || now < ask_at_) return;
  RelayOptions asked = options_;
  asked.database = engine_.database_id();
  asked.join.assign(unheard_.begin(), unheard_.end());
  for (const auto& [name, address] : missing_) asked.join.push_back(address);
  greetings_ = std::async(std::launch::async, greet_as_primary, std::move(asked), epoch);
}

std::string RollCall::problem() const {
  std::string names;
  for (const auto& [name, address] : missing_) names += (names.empty() ? "" : ", ") + name;
  for (const std::string& address : unheard_) names += (names.empty() ? "" : ", ") + address;
  return printable(
      "this host may have been replaced, and neither answers nor commits until these follow it: " + names +
      ". If none was promoted, run `wharf cluster promote` here to go on for now. For one that is lost for "
      "good, " +
      (unheard_.empty() ? "run `wharf cluster remove` here"
                        : "take its address out of --join, and restart this relay"));
}

}  // namespace wharf::cluster
