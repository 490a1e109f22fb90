#include "host/real_forwarding.h"

#include "txn/engine.h"

namespace wharf::cluster {
namespace {

constexpr size_t stopped_appliers_max = 64;

}  // namespace

RealForwarding::RealForwarding(txn::Engine& engine, replica::Replica& replica, std::function<void()> ring)
    : engine_(engine), ring_(std::move(ring)), courier_(engine.handle(), replica) {}

void RealForwarding::allow(bool is_allowed) {
  if (std::exchange(is_allowed_, is_allowed) != is_allowed) courier_.allow(is_allowed);
}

void RealForwarding::deliver(const std::string& verdict) try {
  courier_.deliver(verdict);
} catch (const Error& error) {
  throw Refused(error.what());
}

void RealForwarding::start_applier(const Name& host, bool may_write) try {
  stopped_.remove_if([](const auto& applier) { return applier->has_ended(); });
  if (stopped_.size() >= stopped_appliers_max) throw Refused("too many earlier commits are still waiting");
  auto applier = std::make_unique<ApplierThread>(engine_, host, may_write, ring_);
  stop_applier(host);
  appliers_.emplace(host, std::move(applier));
} catch (const Error& error) {
  throw Refused(error.what());
}

void RealForwarding::stop_applier(const Name& host) {
  if (auto found = appliers_.extract(host)) stopped_.emplace_back(std::move(found.mapped()))->stop();
}

void RealForwarding::apply(const Name& host, Packets requests) {
  if (const auto found = appliers_.find(host); found != appliers_.end())
    found->second->give(std::move(requests));
}

// The simulator restores a relay's protocol without its threads.
Forwarding::Progress RealForwarding::progress_of(const Name& host) {
  const auto found = appliers_.find(host);
  return found != appliers_.end() ? found->second->take_progress() : Progress{{}, 0, "it has no applier"};
}

}  // namespace wharf::cluster
