// The databases that this process has open for SQLite. Connections to one file share a handle, and so its threads,
// descriptors and caches.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "common/at_exit.h"
#include "wharf/wharf.h"

struct sqlite3;

namespace wharf::sqlite {

class MainFile;

// One connection's share.
class Handle {
 public:
  // `path` and `flags` are as xOpen got them. `file` is null unless the connection has pages. `end_transaction` is for an exit.
  Handle(MainFile* file, const char* path, int flags, std::function<void()> end_transaction);
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle();  // reports a failure to close, which SQLite would ignore

  // Only a writer makes a database of an empty file, and it may be SQLite's own. Until then a reader leaves the file unopened.
  bool is_empty() const;
  Database database() const;
  Role presumed_role() const;  // which never waits
  // Takes the words of SQLITE_FCNTL_PRAGMA. True if they are `PRAGMA wharf_role`, which it has then answered.
  bool answer_role(char** words) const;
  // Makes the main file whole, if it is in no cluster, nobody else has it open and no other connection has a transaction.
  bool try_make_whole() const;

  // A hint, for all connections that share the handle: which thread began the transaction that has the turn.
  void note_turn(const sqlite3* connection) const;
  void note_end_of_turn() const;  // which another connection may have taken away
  bool this_process_is_writing() const { return entry_->shared->holder != nullptr; }
  bool this_thread_is_writing() const;
  // The other databases whose turn this thread or that connection has.
  std::vector<Database> turns_elsewhere(const sqlite3* connection) const;

  bool was_replaced() const;  // whether another file has its name by now

  // Empty unless SQLite means the journal or log of one of our connections, which have no such files. It goes by the pointer,
  // since a file of SQLite's own may have taken the database's name. A VFS that wraps ours may pass on a copy, though.
  // That goes by its text, and gives null for the connection.
  static std::optional<MainFile*> owner_of_journal(const char* name);

  // What the connections to one file share.
  struct Shared {
    std::optional<Database>
        database;  // guarded by the registry's mutex. If it is absent, its next user opens it
    std::atomic<bool> was_opened = false;
    std::atomic<const Handle*> holder = nullptr;
    std::atomic<std::thread::id> thread;
    const sqlite3* connection = nullptr;  // only to compare. Guarded by the registry's mutex
  };

  struct Entry {
    std::string path;
    std::pair<uint64_t, uint64_t>
        file;  // device and inode, since a program may delete a database and make it again
    bool read_only;
    std::shared_ptr<Shared> shared = std::make_shared<Shared>();
    MainFile* owner = nullptr;
    std::function<void()> end_transaction;
    pid_t owners_process = 0;
    const char* journal_name = nullptr;
    const char* log_name = nullptr;
  };

 private:
  void check_has_its_name() const;

  CountedAsOpen counted_;
  std::list<Entry>::iterator entry_;
};

}  // namespace wharf::sqlite
