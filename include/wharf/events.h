// Waiting without blocking, for programs that have an event loop. docs/guide/event-loops.md is the guide.
#pragma once

#include <exception>

#include "wharf/operations.h"

namespace wharf {

// The end of one wait.
struct Event {
  uint64_t wait = 0;           // what the call that began it returned
  Change change;               // as its blocking namesake gives. For a ticket it is certain
  std::exception_ptr failure;  // or else what that would have thrown
};

// Any number of waits behind one descriptor. It has at most two threads, and keeps its Database open.
// Any thread may call it, and no call waits for a flush or for another process. It does not survive fork.
class WHARF_API Notifier {
 public:
  explicit Notifier(const Database& database);
  Notifier(Notifier&&) noexcept;
  Notifier& operator=(Notifier&&) noexcept;
  ~Notifier();  // cancels every wait. It may take 50 ms, if there has lately been one

  // It is readable while `next` has an event. Poll it, but do not read, write or close it.
  [[nodiscard]] int descriptor() const;
  [[nodiscard]] std::optional<Event> next();

  // Each begins a wait with no timeout, and returns its number. Unless it is cancelled, exactly one event ends it.
  uint64_t expect_durable(Ticket ticket);                                  // see Database::poll
  uint64_t expect_commit(Position after);                                  // see wait_for_commit
  uint64_t expect_change(Table table, const Range& keys, Position after);  // see wait_for_change
  // Until a Feed whose `point` is `after` has a commit to give, or a failure. Commits to other tables do not end it.
  uint64_t expect_feed(Point after);

  // From then on `next` gives no event for it. The commit that a ticket names goes on.
  void cancel(uint64_t wait);

  struct State;

 private:
  std::unique_ptr<State> state_;
};

}  // namespace wharf
