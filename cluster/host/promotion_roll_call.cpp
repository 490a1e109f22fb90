#include "host/promotion_roll_call.h"

#include "host/inquiry.h"

namespace wharf::cluster {
namespace {

// For which an objection may last. A primary that steps down sends its last commits for up to 5 s, and standbys soon notice a dead one.
constexpr Time planned_patience = std::chrono::seconds(5);
constexpr Time forced_patience = std::chrono::seconds(1);

}  // namespace

PromotionRollCall::PromotionRollCall(RelayOptions own, std::set<std::string> addresses, bool accepts_loss,
                                     std::function<void()> meanwhile)
    : own_(std::move(own)),
      all_addresses_(std::move(addresses)),
      accepts_loss_(accepts_loss),
      meanwhile_(std::move(meanwhile)) {}

std::vector<Answer> PromotionRollCall::ask() {
  const Time asked_at = steady_now();
  const std::map<std::string, Greeting> greetings =
      greet_before_promotion(own_, addresses_, removed_, meanwhile_, accepts_loss_);
  answered_.clear();
  std::vector<Answer> answers;
  for (const auto& [address, theirs] : greetings) {
    answered_.insert(address);
    const bool is_self = theirs.from == own_.name && theirs.address == own_.address;
    answers.push_back(answer_in(is_self ? Greeting{.from = own_.name} : theirs, address, asked_at));
  }
  if (accepts_loss_) addresses_ = answered_;
  return answers;
}

platform::Nanos PromotionRollCall::take(LaggingHost& host,
                                        const std::function<void(bool)>& show_as_candidate) {
  const HostList list = host.hosts();
  removed_.clear();
  for (const ListedHost& each : list.hosts) removed_.insert(each.address);
  for (const ListedHost& each : list.hosts) {
    if (!each.is_lost()) removed_.erase(each.address);
  }
  std::optional<Time> deadline;
  if (!accepts_loss_) deadline = steady_now() + planned_patience;
  bool is_shown = true;
  for (int clean_rounds = 0;;) {
    show_as_candidate(is_shown);
    const platform::Nanos asked_at = platform::uptime();
    const Time since = steady_now();
    const std::vector<Answer> answers = ask();
    for (const Answer& answer : answers) host.hear(answer);
    host.check_may_be_promoted(accepts_loss_);
    const std::string objection = host.objection(accepts_loss_, since);
    if (objection.empty()) {
      // While this host stood back, a primary that had been silent could have passed its own roll call.
      addresses_ = is_shown ? answered_ : all_addresses_;
      if (std::exchange(is_shown, true) && ++clean_rounds == 2) return asked_at;
      continue;
    }
    clean_rounds = 0;
    // Of two candidates, the one with the later name stands back.
    is_shown = std::ranges::none_of(
        answers, [&](const Answer& answer) { return answer.has_primary && answer.from < own_.name; });
    show_as_candidate(is_shown);
    if (!deadline) deadline = steady_now() + forced_patience;
    if (steady_now() > *deadline) throw Refused(objection);
    for (const Time end = steady_now() + own_.settings.heartbeat; steady_now() < end;) meanwhile_();
  }
}

}  // namespace wharf::cluster
