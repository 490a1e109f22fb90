// One open database, and all that JavaScript has of it. lib/connection.js is its other half.
//
// JavaScript gives each commit and each wait a number, its *call*. The receiver hears how it ended through
// `settle(call, error, position, certain)`, and is asked for an update's body through `runBody(call, transaction)`.
#pragma once

#include <atomic>

#include "node/loop.h"
#include "node/registry.h"
#include "node/writer.h"
#include "wharf/wharf_events_c.h"
#include "wharf/wharf_records_c.h"

namespace wharf::node {

// Work in the background shares this.
struct Handle {
  std::atomic<bool> is_abandoned = false;  // which ends every wait
  Owned<wharf_db, wharf_close> db;
  Owned<wharf_notifier, wharf_notifier_close> notifier;
};

// A snapshot or a transaction.
struct View {
  wharf_txn* txn;
  Owned<wharf_txn, wharf_end> owned;  // null in an update's body
  Registry<Owned<wharf_cursor, wharf_cursor_close>> cursors{"scan"};
  Registry<Owned<wharf_found, wharf_found_close>> finds{"search"};
};

class Connection {
 public:
  static napi_value wrap(const Js& js, std::shared_ptr<Handle> handle, napi_value receiver);
  static Connection& of(const Call& call);  // from the first argument. It fails once it is closed
  static View& view_of(const Call& call) { return of(call).views.at(call.count(call[1])); }

  Connection(const Js& js, std::shared_ptr<Handle> handle) : js_(js), handle_(std::move(handle)) {}

  const std::shared_ptr<Handle>& handle() const { return handle_; }
  wharf_db* db() const { return handle_->db.get(); }
  void keep_alive(bool wanted) { loop_->keep_alive(wanted); }
  std::shared_ptr<Handle> detach();  // ends all but the handle

  // `expect` is one of the notifier's calls. Returns the wait's number. Any thread may call.
  uint64_t begin_wait(uint64_t call, const std::function<wharf_status(wharf_notifier*, uint64_t*)>& expect);
  void cancel_wait(uint64_t wait);

  // `order` runs on the writer's thread. The call is settled once its ticket is durable.
  void commit(uint64_t call, std::function<wharf_status(wharf_ticket*)> order);
  void update(uint64_t call);
  // in_background, for work that may wait for another process. On libuv's pool that would hold up the program's files and
  // its exit. The second argument is the call's number.
  static napi_value in_own_thread(const Call& call, std::function<Finish()> work);

  Registry<View> views{"snapshot or transaction"};
  Registry<std::shared_ptr<wharf_records>> records{"table of records"};
  Registry<std::shared_ptr<wharf_feed>> feeds{"feed"};
  void end_body(bool threw);
  bool is_in_body() const;  // of an update on this database, for which a commit is refused

 private:
  void take_events();
  void run_body(uint64_t call, wharf_txn* txn, bool is_rerun);

  Js js_;
  std::shared_ptr<Handle> handle_;
  std::shared_ptr<void> running_body_;
  std::optional<bool> body_threw_;  // the writer reads it once it has its transaction back
  Loop* loop_ = nullptr;            // null once detached
  std::mutex waits_mutex_;
  std::unordered_map<uint64_t, uint64_t> calls_by_wait_;
  // The writer's last commit that gave WHARF_BUSY. Those that were queued when it began have waited as long.
  struct {
    std::chrono::steady_clock::time_point began_at;
    std::string message;
  } timed_out_;
  Writer writer_;
  struct Helper {
    Writer thread;
    size_t jobs = 0;
  };
  std::array<Helper, 4> helpers_;
};

void export_database(const Js& js, napi_value exports);
void export_transactions(const Js& js, napi_value exports);
void export_records(const Js& js, napi_value exports);
void export_reports(const Js& js, napi_value exports);
void export_feed(const Js& js, napi_value exports);

}  // namespace wharf::node
