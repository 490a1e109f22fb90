// The databases that this process has open for SQLite. Connections to one file share a handle, and so its threads,
// descriptors and caches.
#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "wharf/wharf.h"

namespace wharf::sqlite {

// One connection's share.
class Handle {
 public:
  // `path` is the very pointer that SQLite gave to xOpen.
  Handle(const char* path, bool read_only, bool create);
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  ~Handle();  // reports a failure to close, which SQLite would ignore

  Database& database() const { return entry_->database; }

  // A hint, for all connections that share the handle: which thread began the transaction that has the turn.
  void note_turn() const;
  void note_end_of_turn() const;  // which another connection may have taken away
  bool this_thread_is_writing() const;

  bool was_replaced() const;  // whether another file has its name by now

  // Whether SQLite means the journal or log of one of our connections, which have no such files. It goes by the pointer,
  // since another connection may use the same name for a file of SQLite's own.
  static bool names_a_journal(const char* name);

  struct Turn {
    std::atomic<const Handle*> holder = nullptr;
    std::atomic<std::thread::id> thread;
  };

  struct Entry {
    std::string path;
    std::pair<uint64_t, uint64_t>
        file;  // device and inode, since a program may delete a database and make it again
    bool read_only;
    Database database;
    std::shared_ptr<Turn> turn = std::make_shared<Turn>();
    const char* journal_name = nullptr;
    const char* log_name = nullptr;
  };

 private:
  std::list<Entry>::iterator entry_;
};

}  // namespace wharf::sqlite
