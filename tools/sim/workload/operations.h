// Backup, restore, compaction and waiting, as one client does them.
//
// A backup is judged by restoring it: what the restored database holds goes into the history as reads of a
// snapshot at the backup's position. All clients restore onto one standby, so a restore that a fault cuts
// short is found by whoever opens the standby next.
#pragma once

#include "workload/excuses.h"
#include "workload/recorder.h"

namespace wharf::sim {

class Operations {
 public:
  Operations(World& world, const KeySpace& keys, Database& database, Attempt& attempt)
      : world_(world), keys_(keys), database_(database), attempt_(attempt) {}

  void back_up();
  void restore_standby();
  void use_standby(bool write);
  void visit_twin();  // for runs with one client and no faults
  void compact();
  void wait_for_change();

 private:
  Record& note_durable_snapshot(Position position, Position floor);
  bool undisturbed() const;
  void require_unchanged(const Record& watcher, Position until) const;

  World& world_;
  const KeySpace& keys_;
  Database& database_;
  Attempt& attempt_;
};

}  // namespace wharf::sim
