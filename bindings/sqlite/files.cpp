#include "sqlite/files.h"

#include <cstring>

#include "sqlite/errors.h"
#include "sqlite/main_file.h"

namespace wharf::sqlite {
namespace {

constexpr Bytes mark_after_super_journal = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7";

MainFile& main_of(sqlite3_file* file) {
  return *static_cast<File*>(file)->main;
}

WalMode& wal_of(sqlite3_file* file) {
  return main_of(file).wal().value();
}

void note_call(sqlite3_file* file) {
  if (MainFile* const main = static_cast<File*>(file)->main) main->note_call();
}

int lock_with_handler(MainFile& main, const auto& try_lock) {
  Tries tries;
  for (tries.may_call_handler = true;; tries.may_call_handler = main.call_busy_handler()) {
    const int code = guarded(SQLITE_IOERR_LOCK, [&] { return try_lock(tries); });
    if (code != wants_busy_handler) return code;
  }
}

constexpr sqlite3_io_methods main_methods{
    .iVersion = 1,
    .xClose =
        [](sqlite3_file* file) {
          const InCall in_call;
          return delete &main_of(file), SQLITE_OK;
        },
    .xRead =
        [](sqlite3_file* file, void* out, int bytes, sqlite3_int64 offset) {
          return guarded(SQLITE_IOERR_READ, [&] {
            return main_of(file).read(std::span(static_cast<char*>(out), bytes), offset);
          });
        },
    .xWrite =
        [](sqlite3_file* file, const void* from, int bytes, sqlite3_int64 offset) {
          return guarded(SQLITE_IOERR_WRITE, [&] {
            return main_of(file).write(Bytes(static_cast<const char*>(from), bytes), offset);
          });
        },
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          return guarded(SQLITE_IOERR_TRUNCATE, [&] { return main_of(file).truncate(size); });
        },
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          return guarded(SQLITE_IOERR_FSTAT,
                         [&] { return *size = static_cast<int64_t>(main_of(file).size()), SQLITE_OK; });
        },
    .xLock =
        [](sqlite3_file* file, int level) {
          MainFile& main = main_of(file);
          return lock_with_handler(main, [&](Tries& tries) {
            return main.wal() ? main.wal()->lock_file() : main.lock(level, tries);
          });
        },
    .xUnlock =
        [](sqlite3_file* file, int level) {
          return guarded(SQLITE_IOERR_UNLOCK, [&] { return main_of(file).unlock(level); });
        },
    .xCheckReservedLock = [](sqlite3_file*, int* is_held) { return *is_held = 0, SQLITE_OK; },
    .xFileControl =
        [](sqlite3_file* file, int operation, void* argument) {
          if (operation == SQLITE_FCNTL_PRAGMA)
            return main_of(file).answer_pragma(static_cast<char**>(argument));
          if (operation == control_making_whole && argument != nullptr)
            return main_of(file).prepare_checkpoint(*static_cast<PreparedCheckpoint*>(argument));
          return guarded(SQLITE_IOERR, [&] { return main_of(file).control(operation, argument); });
        },
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics =
        [](sqlite3_file* file) {
          note_call(file);  // the only one that a rollback is sure to make
          return SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_SEQUENTIAL | SQLITE_IOCAP_POWERSAFE_OVERWRITE;
        }};

// Given these, SQLite would enter WAL mode whenever it liked. So a file gets them only once that is known to be safe.
constexpr sqlite3_io_methods main_methods_with_wal = [] {
  sqlite3_io_methods methods = main_methods;
  methods.iVersion = 2;
  methods.xShmMap = [](sqlite3_file* file, int region, int /*bytes*/, int /*extends*/, volatile void** out) {
    return guarded(SQLITE_IOERR_SHMMAP,
                   [&] { return *out = wal_of(file).frames().index_region(region), SQLITE_OK; });
  };
  methods.xShmLock = [](sqlite3_file* file, int first, int count, int flags) {
    return lock_with_handler(
        main_of(file), [&](Tries& tries) { return wal_of(file).lock_index(first, count, flags, tries); });
  };
  methods.xShmBarrier = [](sqlite3_file*) {};
  methods.xShmUnmap = [](sqlite3_file*, int) { return SQLITE_OK; };
  return methods;
}();

std::string& journal_of(sqlite3_file* file) {
  return *static_cast<File*>(file)->journal;
}

int read_journal(sqlite3_file* file, void* out, int bytes, sqlite3_int64 offset) {
  const std::string& journal = journal_of(file);
  std::memset(out, 0, bytes);
  const size_t copied =
      journal.copy(static_cast<char*>(out), bytes, std::min<size_t>(offset, journal.size()));
  return static_cast<int>(copied) == bytes ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
}

// SQLite would skip the rollback, and keep the changed pages, if it found the name of a super-journal that is gone. A plain
// file deletes that as it rolls back, since it cannot see this journal.
int write_journal(sqlite3_file* file, const void* from, int bytes, sqlite3_int64 offset) {
  if (Bytes(static_cast<const char*>(from), bytes) == mark_after_super_journal) return SQLITE_OK;
  return guarded(SQLITE_IOERR_WRITE, [&] {
    std::string& journal = journal_of(file);
    journal.resize(std::max<size_t>(journal.size(), offset));
    journal.replace(offset, bytes, static_cast<const char*>(from), bytes);
    return SQLITE_OK;
  });
}

constexpr sqlite3_io_methods journal_methods = [] {
  sqlite3_io_methods methods = main_methods;
  methods.xClose = [](sqlite3_file* file) { return delete &journal_of(file), SQLITE_OK; };
  methods.xRead = read_journal;
  methods.xWrite = write_journal;
  methods.xTruncate = [](sqlite3_file* file, sqlite3_int64 size) {
    return guarded(SQLITE_IOERR_TRUNCATE, [&] { return journal_of(file).resize(size), SQLITE_OK; });
  };
  methods.xFileSize = [](sqlite3_file* file, sqlite3_int64* size) {
    note_call(file);  // as a rollback begins
    return *size = std::ssize(journal_of(file)), SQLITE_OK;
  };
  methods.xLock = methods.xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; };
  methods.xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; };
  return methods;
}();

constexpr sqlite3_io_methods wal_methods = [] {
  sqlite3_io_methods methods = journal_methods;
  methods.xClose = [](sqlite3_file* file) { return main_of(file).close_wal(), SQLITE_OK; };
  methods.xRead = [](sqlite3_file* file, void* out, int bytes, sqlite3_int64 offset) {
    return guarded(SQLITE_IOERR_READ, [&] {
      return wal_of(file).frames().read(std::span(static_cast<char*>(out), bytes), offset);
    });
  };
  methods.xWrite = [](sqlite3_file* file, const void* from, int bytes, sqlite3_int64 offset) {
    return guarded(SQLITE_IOERR_WRITE, [&] {
      return wal_of(file).frames().write(Bytes(static_cast<const char*>(from), bytes), offset);
    });
  };
  methods.xTruncate = [](sqlite3_file*, sqlite3_int64) { return SQLITE_OK; };
  methods.xFileSize = [](sqlite3_file*, sqlite3_int64* size) {
    return *size = 0, SQLITE_OK;
  };  // nothing to recover
  return methods;
}();

}  // namespace

bool is_main_file(const sqlite3_file* file) {
  return file != nullptr && (file->pMethods == &main_methods || file->pMethods == &main_methods_with_wal);
}

void open_main_file(const char* path, int flags, sqlite3_file* file) {
  *static_cast<File*>(file) = {{&main_methods}, new MainFile(path, flags), nullptr};
}

// A file control would take the main database's mutex, and to wait for that SQLite lets go of the calling file's.
MainFile* main_file_of(sqlite3* connection) {
  const char* const name = sqlite3_db_filename(connection, nullptr);
  if (name == nullptr || *name == '\0') return nullptr;
  sqlite3_file* const main = sqlite3_database_file_object(sqlite3_filename_journal(name));
  return is_main_file(main) ? &main_of(main) : nullptr;
}

void open_journal(MainFile* main, sqlite3_file* file) {
  *static_cast<File*>(file) = {{&journal_methods}, main, new std::string};
}

bool offer_wal(const char* wal_path) {
  sqlite3_file* const file = sqlite3_database_file_object(wal_path);
  if (!is_main_file(file) || !main_of(file).may_need_wal()) return false;
  file->pMethods = &main_methods_with_wal;
  return main_of(file).offer_wal();
}

void open_wal(MainFile& main, sqlite3_file* file) {
  main.open_wal();
  *static_cast<File*>(file) = {{&wal_methods}, &main, nullptr};
}

}  // namespace wharf::sqlite
