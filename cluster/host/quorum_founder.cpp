#include "host/quorum_founder.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);

}  // namespace

QuorumFounder::QuorumFounder(RealEngine& engine, RelayOptions options, Duty duty)
    : engine_(engine), options_(std::move(options)), duty_(duty) {
  (void)Etcd(options_.etcd, {});  // which checks the URLs
}

bool QuorumFounder::tend(bool has_passed_roll_call, Time now) try {
  if (!asking_) asking_ = std::make_unique<Etcd>(options_.etcd, engine_.database_id());
  if (!asking_->is_asking() && now >= ask_at_) asking_->start({});
  if (const std::optional<EtcdAnswer> answer = asking_->take_answer()) {
    ask_at_ = now + ask_gap;
    std::swap(asking_, answered_);
    is_ready_ = answer->is_absent;
    if (answer->stored) return true;
    if (!is_ready_) throw Refused(answer->failure);
    if (duty_ == Duty::vote) obstacle_.clear();
  }
  if (!is_ready_ || !has_passed_roll_call) return false;
  found(*answered_, 0);
  return true;
} catch (const Refused& refused) {
  is_ready_ = false;
  if (std::exchange(obstacle_, refused.what()) != refused.what())
    options_.log(printable("no quorum can be founded yet: " + obstacle_));
  return false;
}

void QuorumFounder::found(Etcd& etcd, uint64_t term_min) {
  if (duty_ != Duty::vote) throw Refused("the first member of a cluster must vote");
  Record record = Record::found(options_.name, options_.address, engine_.confirmed());
  record.term = std::max(record.term, term_min);
  etcd.create(record);
}

void QuorumFounder::force(uint64_t known_term) {
  engine_.check_may_lead();
  Etcd etcd(options_.etcd, engine_.database_id());
  if (etcd.find()) throw Refused("etcd has a quorum of this database, which this host is about to join");
  found(etcd, std::max(term_by_clock(), known_term + 1));
}

}  // namespace wharf::cluster
