// One application thread. It checks at once what needs real time to check: that positions follow it.
#pragma once

#include <list>

#include "workload/bodies.h"
#include "workload/excuses.h"

namespace wharf::sim {

class Client {
 public:
  Client(World& world, const KeySpace& keys, Database& database, bool read_only)
      : world_(world), keys_(keys), database_(database), read_only_(read_only), bodies_(world) {}

  // Takes actions until the round has none left, or until it draws a reopening.
  void run();
  // Returns whether it succeeded.
  bool perform(Action action);

 private:
  using Body = std::function<void(Writer&)>;
  struct HeldSnapshot {
    Snapshot snapshot;
    Attempt attempt;
  };

  void dispatch(Action action);
  void update(const Body& body, bool deferred);
  void transact(const Body& body, bool exclusive);
  void write_blindly();
  void bulk_load();
  void read(bool everything);
  void use_held_snapshot();
  void await_ticket();

  Record& begin_record(const Snapshot& snapshot, Position durable_before, bool is_durable);
  void commit_record(Position position, bool is_durable);

  World& world_;
  const KeySpace& keys_;
  Database& database_;
  bool read_only_;
  Bodies bodies_;
  Attempt attempt_;
  std::optional<NamedTable> remembered_table_;
  std::optional<Ticket> ticket_;
  std::list<HeldSnapshot> held_;
};

}  // namespace wharf::sim
