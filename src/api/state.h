// What lies behind the public handles.
//
// A forked child has copies of its parent's objects, but not its threads, mappings or locks. So whatever
// belongs to an inherited engine is left exactly as it is: it is never used, and never destroyed.
#pragma once

#include "txn/commit.h"
#include "txn/engine.h"
#include "txn/workspace_cursor.h"
#include "wharf/wharf.h"

namespace wharf {

// The handle's copies share one reference, and each transaction and loader has its own. So those that a child
// inherits do not keep the child's engine open.
using EnginePtr = std::shared_ptr<txn::Engine>;

struct [[gnu::visibility("hidden")]] Database::State {
  State(const Location& location, const Options& options);
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  static Database open(const Location& location, const Options& options) {
    return Database(std::make_shared<State>(location, options));
  }
  // Any link is followed, but another user's may have led to rows that only their directory keeps from that user. Then
  // no backup is made. The links are judged now, since they may change.
  static Database open_by_name(const std::string& path, const Options& options);
  static void check_may_be_backed_up(const Database& database);
  // This process's engine. The first call after a fork opens it.
  const EnginePtr& engine();
  static void close(std::shared_ptr<State> state);  // see Database::close
  static txn::Engine& engine_behind(const Database& database);

 private:
  struct Attached;

  Handle::CloseFailure adopt_if_orphaned();  // for the last copy, once

  platform::Atomic<Attached*> attached_{};
  Location home_;  // for a forked child
  Options reopen_options_;
  std::optional<Error> doubt_about_links_;
  bool is_ending_ = false;
};

struct [[gnu::visibility("hidden")]] Snapshot::State {
  State(EnginePtr of_engine, txn::Engine::WorkspacePtr owned)
      : engine(std::move(of_engine)), workspace(std::move(owned)) {}
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    end();
  }

  static const std::shared_ptr<State>& behind(const Snapshot& snapshot) {
    return snapshot.state_;
  }
  // Ends its use through handles and cursors. The workspace is left as it is.
  void close() noexcept;
  // Rolls back and lets go of the workspace and the database.
  void end() noexcept;

  EnginePtr engine;  // null once ended
  txn::Engine::WorkspacePtr workspace;
  Cursor::State* cursors = nullptr;  // a list
  bool open = true;
  bool in_update = false;  // update() commits it and ends it
};

struct [[gnu::visibility("hidden")]] Cursor::State {
  State(Snapshot::State & of_owner, Table table, Range range);
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State() {
    detach();
  }

  static const std::unique_ptr<State>& behind(Cursor & cursor) {
    return cursor.state_;
  }
  void detach() noexcept;

  Snapshot::State* owner;  // null once its transaction has ended
  State* next;
  State** link;  // the pointer to this one in the owner's list
  // It holds pages of the owner's lane, so it lives exactly as long as there is an owner.
  union {
    txn::WorkspaceCursor cursor;
  };
};

Ticket commit_and_end(const std::shared_ptr<Snapshot::State>& state, txn::Wait wait);

// `what` is the name of a public class.
[[noreturn]] void fail_ended(const char* what);
[[noreturn]] void fail_inherited(const char* what, txn::Engine& engine);

}  // namespace wharf
