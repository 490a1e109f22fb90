// Runs the Applier of one route. Its commits may wait, and the relay's loop must not.
#pragma once

#include <functional>

#include "protocol/forwarding.h"
#include "shared/bell.h"
#include "txn/forward/link.h"

namespace wharf::cluster {

class ApplierThread {
 public:
  // The thread calls `ring` when it has made progress that the standby should hear of.
  ApplierThread(txn::Engine& engine, Name host, bool may_write, std::function<void()> ring);
  ApplierThread(const ApplierThread&) = delete;
  ApplierThread& operator=(const ApplierThread&) = delete;
  ~ApplierThread() { stop(); }  // which waits, unless it has ended

  void give(Packets requests);
  Forwarding::Progress take_progress();
  void stop();  // once it has finished what it is doing
  bool has_ended() const { return has_ended_.load() != 0; }

 private:
  void run();
  void serve();
  void send(std::string verdict);

  txn::Engine& engine_;
  const Name host_;
  const bool may_write_;
  const std::function<void()> ring_;

  platform::Mutex mutex_;
  BellState changed_{};
  Packets requests_;
  Forwarding::Progress progress_;
  bool is_ending_ = false;
  platform::Atomic<uint32_t> has_ended_{};
  platform::Thread thread_;
};

}  // namespace wharf::cluster
