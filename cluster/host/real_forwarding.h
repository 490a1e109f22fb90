// The protocol's Forwarding on a real database.
#pragma once

#include <list>
#include <map>

#include "host/applier_thread.h"
#include "replica/replica.h"

namespace wharf::cluster {

class RealForwarding final : public Forwarding {
 public:
  // The appliers' threads call `ring`, until this object ends.
  RealForwarding(txn::Engine& engine, replica::Replica& replica, std::function<void()> ring);

  bool has_requests() const { return courier_.has_messages(); }

  void expect_route() override { courier_.expect_link(); }
  void allow(bool is_allowed) override;
  void begin_route() override { courier_.begin_link(); }
  void lose_route() override { courier_.lose_link(); }
  Packets take_requests(size_t bytes_max) override { return courier_.take(bytes_max); }
  void deliver(const std::string& verdict) override;

  void start_applier(const Name& host, bool may_write) override;
  void stop_applier(const Name& host) override;
  void apply(const Name& host, Packets requests) override;
  Progress progress_of(const Name& host) override;

 private:
  txn::Engine& engine_;
  std::function<void()> ring_;
  txn::forward::Courier courier_;
  std::optional<bool> is_allowed_;
  std::map<Name, std::unique_ptr<ApplierThread>> appliers_;
  std::list<std::unique_ptr<ApplierThread>> stopped_;  // which may still be inside a commit
};

}  // namespace wharf::cluster
