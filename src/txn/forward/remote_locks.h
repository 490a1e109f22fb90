// The locks of a standby's interactive transactions, which lie in the primary's table beside those of every other host.
//
// The transaction takes a seat on its own host, and lists nothing there. That seat names it, and lets its relay see that it has
// ended, died or been paused. For each step that needs more locks it sends them, and the applier asks for them in a *proxy* seat.
// The answer comes once this host has all that was committed under them. Like all locks they are hints, so they end with the link.
#pragma once

#include <map>

#include "txn/forward/messages.h"
#include "txn/locks/lock_holder.h"

namespace wharf::txn {
class Workspace;
}

namespace wharf::txn::forward {

// The transaction's end. Its methods do what LockHolder's do.
class RemoteLocks {
 public:
  RemoteLocks(const LockTable& table, std::vector<txn::Lock>& locks) : table_(table), locks_(locks) {}

  void acquire(Workspace& workspace, const LockHolder::Terms& terms, const LockHolder::MoreTime& more_time);
  size_t granted() const { return granted_; }
  bool has_given_up() const { return has_given_up_; }
  bool has_lost_locks() const { return place_ && !table_.is_held(*place_); }
  void release() noexcept;
  void end() noexcept { release(), has_given_up_ = false; }

 private:
  std::string message(const LockHolder::Terms& terms, uint32_t slot, bool is_out_of_time, size_t room) const;

  const LockTable& table_;
  std::vector<txn::Lock>& locks_;
  std::optional<LockTable::Place> place_;
  size_t granted_ = 0;
  bool has_given_up_ = false;
};

// The courier's part.
class LockWatch {
 public:
  explicit LockWatch(const Region& region) : table_(region) {}

  void note_sent(std::string& message);  // of any kind, before it leaves
  // Adds a Release for each transaction that has ended or stopped.
  void look(std::vector<std::string>& messages);
  void clear() { watched_.clear(); }

 private:
  struct Watched {
    uint64_t holder;
    platform::Nanos probe_at;
  };

  LockTable table_;
  uint64_t process_namespace_ = platform::process_namespace();
  std::vector<Watched> watched_;
};

// The applier's part.
class ProxyLocks {
 public:
  explicit ProxyLocks(const Region& region) : table_(region) {}

  void receive(Bytes wants);  // without its kind. It may be any bytes
  void release(uint64_t holder);
  // Calls `answer` for each request that is granted now. False if none is left waiting.
  bool poll(const std::function<void(const Verdict&)>& answer);

 private:
  struct Proxy {
    Proxy(const LockTable& table, uint64_t of_holder) : name(of_holder), holder(table, locks) {}
    ~Proxy() { holder.release(); }

    uint64_t name;
    std::vector<txn::Lock> locks;
    LockHolder holder;
    LockHolder::MoreTime more_time;
    std::optional<Verdict> unsent;
    bool will_show = false;
    bool is_hidden = false;
  };

  LockTable table_;
  std::map<uint32_t, Proxy> by_seat_;  // on the standby
};

}  // namespace wharf::txn::forward
