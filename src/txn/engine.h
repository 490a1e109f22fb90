// One process's attachment to a database, as transactions use it.
#pragma once

#include <memory>

#include "handle/freshness.h"
#include "handle/idle_pool.h"
#include "handle/settle.h"
#include "txn/large/cleanup.h"
#include "txn/priority/claims.h"
#include "txn/workspace.h"

namespace wharf::txn {

// Thread-safe. Like its Handle, it must be neither used nor destroyed in a forked child.
class Engine {
 public:
  // Ends the workspace's transaction, and keeps it for the next caller.
  struct ReturnWorkspace {
    Engine* engine;
    void operator()(Workspace* workspace) const noexcept;
  };
  using WorkspacePtr = std::unique_ptr<Workspace, ReturnWorkspace>;

  Engine(const Location& location, const Options& options);
  ~Engine();

  WorkspacePtr workspace();              // with no transaction begun
  WorkspacePtr workspace_for_writing();  // the same, once the handle and its host take writes
  // Begins every transaction but those of update.h. `options` are for Mode::exclusive, which sees all that is ordered.
  WorkspacePtr begin(Mode mode, Fresh fresh, const ExclusiveOptions* options = nullptr);

  bool has_deferred() { return handle_.outcomes().has_deferred_after(handle_.confirmed()); }
  void await_read_durable(Lane& lane, LogPosition position) {
    settle_read(handle_, &lane.committer(), position, handle_.deadline());
  }

  Handle& handle() { return handle_; }
  Claims& claims() { return claims_; }
  Cleanup& cleanup() { return cleanup_; }
  SpareBuffers& spare_buffers() { return spare_buffers_; }
  // The same for every handle that can commit to the database. On an overlay, two files may show one inode number.
  Location::Fingerprint file_identity() const { return file_identity_; }
  bool inherited() const { return platform::fork_count() != fork_count_; }

  // Runs one call of the public interface, and has its failure counted.
  template <class Call>
  decltype(auto) watch(const Call& call) const {
    try {
      return call();
    } catch (const Error& error) {
      handle_.diag().record_for_caller(error);
      throw;
    }
  }

  // The same for a call that says what became of a ticket's commit. An onlooker keeps its own errors: it has ordered nothing,
  // and its Errc::outcome_unknown says that the commit is lost.
  template <class Call>
  decltype(auto) ask_about(Ticket ticket, const Call& call) {
    if (handle_.log().is_followed()) return watch(call);
    return watch([&] {
      handle_.outcomes().check_is_ticket(ticket);
      return handle_.outcomes().after_ordering(ticket, call);
    });
  }

 private:
  WorkspacePtr idle_workspace();
  void pin(Workspace& workspace, Mode mode, Fresh fresh);
  void pin_exclusively(Workspace& workspace, const ExclusiveOptions& options);
  void check_files_hold_doubts(LogPosition settled);
  void check_doubts_are_recoverable(Workspace& workspace);
  bool try_disclose(Workspace& workspace);

  uint64_t fork_count_ = platform::fork_count();
  Handle handle_;
  Location::Fingerprint file_identity_;
  Claims claims_;
  Cleanup cleanup_;
  SpareBuffers spare_buffers_{handle_.errors()};
  platform::Atomic<Workspace*> spare_{};  // an idle workspace, which one thread gets without a lock
  IdlePool<Workspace> idle_;
};

// Errc::invalid_argument if the position, which came from the caller, lies past the end of the log.
void check_position(const Handle& handle, LogPosition position);

}  // namespace wharf::txn
