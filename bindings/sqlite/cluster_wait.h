// Holds a lock's waits for other hosts to the connection's busy timeout. The handle's own timeout is for the disk, and is
// shared with other connections.
#pragma once

#include "sqlite/busy_handler.h"
#include "wharf/wharf.h"

namespace wharf::sqlite {

// It governs the calling thread while it lasts.
class ClusterWait {
 public:
  ClusterWait(Database database, const BusyHandler& handler);
  ClusterWait(const ClusterWait&) = delete;
  ClusterWait& operator=(const ClusterWait&) = delete;
  ~ClusterWait();

  std::chrono::nanoseconds more_time();  // the handler's, for a wait in the line of writers
  // SQLite tries again after SQLITE_BUSY, and would count this whole wait as one short try. False once the timeout is up.
  bool charge() const;

  static ClusterWait* exchange_current(ClusterWait* next);
  static bool is_over();  // for Options::interrupted

 private:
  using Clock = std::chrono::steady_clock;

  const BusyHandler& handler_;
  bool is_in_cluster_;
  ClusterWait* outer_;
  Clock::time_point paid_until_ = Clock::now();  // with time that the handler has granted
};

}  // namespace wharf::sqlite
