// One application thread. It checks at once what needs real time to check: that positions follow it.
#pragma once

#include <list>
#include <span>

#include "wharf/interactive.h"
#include "workload/bodies.h"
#include "workload/excuses.h"

namespace wharf::sim {

// Shared by the clients of one process.
struct OpenHandle {
  Database database;
  bool read_only = false;
  Tick opened = 0;  // when that was called
  // While a deferred commit is pending, begin may see commits that are not durable.
  uint32_t deferring = 0;  // calls in progress
  Position last_deferred = 0;
};

// Has the progress of a call that commits checked.
class CallScope {
 public:
  explicit CallScope(World& world) : progress_(world.progress) { progress_.begin_call(); }
  ~CallScope() { progress_.end_call(); }

 private:
  Progress& progress_;
};

// Counts a call that may order a deferred commit.
class DeferringScope {
 public:
  DeferringScope(OpenHandle& handle, bool deferred) : handle_(handle), count_(deferred ? 1 : 0) {
    handle_.deferring += count_;
  }
  ~DeferringScope() { handle_.deferring -= count_; }

 private:
  OpenHandle& handle_;
  uint32_t count_;
};

class Client {
 public:
  Client(World& world, const KeySpace& keys, OpenHandle& handle)
      : world_(world), keys_(keys), handle_(handle), database_(handle.database), bodies_(world) {}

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
  void update_many();
  void note_batch(std::span<Record* const> members, std::span<const Ticket> tickets);
  void dawdle(Writer& writer, uint32_t attempts);
  void transact(const Body& body, bool exclusive);
  void interact();
  bool secure_step(InteractiveTransaction& transaction, const Record& record, size_t first);
  void write_blindly();
  void bulk_load();
  void read(bool everything);
  void use_held_snapshot();
  bool becomes_durable_unaided(Ticket ticket);
  void await_ticket();
  bool poll(Ticket asked, Position position);
  void note_number(Position position, Point point, bool is_commit);
  void ask_about_any_ticket();

  // What a write transaction that begins now must see: this client's own deferred commit too.
  Position floor_for_writing() const;
  Record& begin_record(const Snapshot& snapshot, Position floor, bool is_durable);
  void commit_record(Ticket ticket, bool is_durable);

  World& world_;
  const KeySpace& keys_;
  OpenHandle& handle_;
  Database& database_;
  Bodies bodies_;
  Attempt attempt_;
  std::optional<NamedTable> remembered_table_;
  std::optional<Ticket> ticket_;
  bool ticket_wrote_ = false;
  std::list<HeldSnapshot> held_;
};

}  // namespace wharf::sim
