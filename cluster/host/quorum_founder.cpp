#include "host/quorum_founder.h"

namespace wharf::cluster {
namespace {

constexpr Time ask_gap = std::chrono::milliseconds(250);

std::unique_ptr<Etcd> find_no_record(const EtcdOptions& options, const std::string& database) {
  auto etcd = std::make_unique<Etcd>(options, database);
  return etcd->find() ? nullptr : std::move(etcd);
}

}  // namespace

QuorumFounder::QuorumFounder(RealEngine& engine, RelayOptions options, Duty duty)
    : engine_(engine), options_(std::move(options)), duty_(duty) {
  (void)Etcd(options_.etcd, {});  // which checks the URLs
}

bool QuorumFounder::tend(bool has_passed_roll_call, Time now) try {
  if (!answer_.valid() && now >= ask_at_)
    answer_ = std::async(std::launch::async, find_no_record, options_.etcd, engine_.database_id());
  if (answer_.valid() && answer_.wait_for(Time()) == std::future_status::ready) {
    ask_at_ = now + ask_gap;
    ready_ = answer_.get();
    if (!ready_) return true;
    if (duty_ == Duty::vote) obstacle_.clear();
  }
  if (!ready_ || !has_passed_roll_call) return false;
  found(*ready_, 0);
  return true;
} catch (const Refused& refused) {
  ready_.reset();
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

void QuorumFounder::force() {
  engine_.check_may_lead();
  Etcd etcd(options_.etcd, engine_.database_id());
  if (etcd.find()) throw Refused("etcd has a quorum of this database, which this host is about to join");
  found(etcd, term_by_clock());
}

}  // namespace wharf::cluster
