// The default VFS, which gives each file to what it was written by: SQLite's own VFS, the VFS for pages, or a store.
//
// SQLite's pager gets a file for a store too, though it never reads or writes it. That is how names, URIs, the busy handler,
// file controls and pragmas come to work as for any file.
#include "sqlite/vfs.h"

#include <sys/stat.h>

#include <cstring>
#include <memory>

#include "sqlite/checkpoint.h"
#include "sqlite/errors.h"
#include "sqlite/files.h"
#include "sqlite/strict.h"
#include "sqlite_rows/store/opaque.h"

namespace wharf::sqlite_rows {
namespace {

using sqlite::guarded;

static_assert(ROWS_CONTROL_MAKING_WHOLE == sqlite::control_making_whole);

sqlite3_vfs* system_vfs;
sqlite3_vfs* pages_vfs;
sqlite3_vfs rows_vfs;

struct File : sqlite3_file {
  RowsStore* store;
};
static_assert(sizeof(File) <= sizeof(sqlite::File));  // for which the VFS makes room

RowsStore& store_of(sqlite3_file* file) {
  return *static_cast<File*>(file)->store;
}

// To VACUUM INTO, a file that holds no SQL is empty.
sqlite3_int64 size_of(const RowsStore& store) {
  struct stat status {};
  return store.layout() != Layout::none && stat(store.path().c_str(), &status) == 0 ? status.st_size : 0;
}

int control(RowsStore& store, int operation, void* argument) {
  switch (operation) {
    case ROWS_CONTROL_STORE:
      *static_cast<RowsStore**>(argument) = &store;
      return SQLITE_OK;
    case SQLITE_FCNTL_BUSYHANDLER:
      store.busy_handler().set(static_cast<void**>(argument));
      return SQLITE_OK;
    case SQLITE_FCNTL_PRAGMA:
      if (store.handle().answer_role(static_cast<char**>(argument))) return SQLITE_OK;
      if (store.answer_pragma == nullptr) return SQLITE_NOTFOUND;
      return store.answer_pragma(store.pragma_context, static_cast<char**>(argument));
    case sqlite::control_making_whole:
      return store.handle().try_make_whole() ? SQLITE_OK : SQLITE_BUSY;
    case SQLITE_FCNTL_HAS_MOVED:
      *static_cast<int*>(argument) = store.handle().was_replaced() ? 1 : 0;
      return SQLITE_OK;
    case SQLITE_FCNTL_VFSNAME:
      *static_cast<char**>(argument) = sqlite3_mprintf("%s", rows_vfs.zName);
      return SQLITE_OK;
    default:
      return SQLITE_NOTFOUND;
  }
}

// The pager takes the exclusive lock in passing at each commit. It takes the shared one only to read pages, as it would
// under a wrapping VFS that hid the store, and must not find them empty.
int lock(sqlite3_file* file, int level) {
  if (level != SQLITE_LOCK_SHARED) return SQLITE_OK;
  return guarded(SQLITE_IOERR_LOCK, [&]() -> int {
    throw Error(Errc::incompatible, store_of(file).path() +
                                        ": has rows and no pages; a VFS that wraps Wharf's must pass on "
                                        "every file control");
  });
}

constexpr sqlite3_io_methods methods{
    .iVersion = 1,
    .xClose =
        [](sqlite3_file* file) {
          const InCall in_call;
          return delete &store_of(file), SQLITE_OK;
        },
    .xRead = [](sqlite3_file*, void* out, int bytes,
                sqlite3_int64) { return std::memset(out, 0, bytes), SQLITE_IOERR_SHORT_READ; },
    .xWrite = [](sqlite3_file*, const void*, int, sqlite3_int64) { return SQLITE_IOERR_WRITE; },
    .xTruncate = [](sqlite3_file*, sqlite3_int64) { return SQLITE_IOERR_TRUNCATE; },
    .xSync = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          return guarded(SQLITE_IOERR_FSTAT, [&] { return *size = size_of(store_of(file)), SQLITE_OK; });
        },
    .xLock = lock,
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* is_held) { return *is_held = 0, SQLITE_OK; },
    .xFileControl =
        [](sqlite3_file* file, int operation, void* argument) {
          return guarded(SQLITE_IOERR, [&] { return control(store_of(file), operation, argument); });
        },
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return 0; }};

int open_database(const char* path, sqlite3_file* file, int flags, int* granted) {
  if (sqlite::may_be_sqlite_file(path)) {
    sqlite3_vfs* const vfs = sqlite::is_strict() ? pages_vfs : system_vfs;  // the first refuses it
    return vfs->xOpen(vfs, path, file, flags, granted);
  }
  if (const int code = sqlite::prepare_to_open(path, file, flags); code != SQLITE_OK) return code;
  auto store = std::make_unique<RowsStore>(path, flags);
  if (store->layout() == Layout::pages) return pages_vfs->xOpen(pages_vfs, path, file, flags, granted);
  *static_cast<File*>(file) = {{&methods}, store.release()};
  if (granted != nullptr) *granted = flags;
  return SQLITE_OK;
}

int open(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* granted) {
  if (path == nullptr || (flags & SQLITE_OPEN_MAIN_DB) == 0)
    return pages_vfs->xOpen(pages_vfs, path, file, flags, granted);
  file->pMethods = nullptr;
  return guarded(SQLITE_CANTOPEN, [&] { return open_database(path, file, flags, granted); });
}

int install(const sqlite3_api_routines* api) {
  char* message = nullptr;
  const int code = sqlite3_wharf_init(nullptr, &message, api);
  if (code != SQLITE_OK_LOAD_PERMANENTLY) return code;
  system_vfs = sqlite3_vfs_find("unix");
  pages_vfs = sqlite3_vfs_find("wharf");
  if (rows_vfs.zName == nullptr) {  // SQLite may be shut down and started again
    rows_vfs = *pages_vfs;
    rows_vfs.zName = "wharf-rows";
    rows_vfs.xOpen = open;
  }
  return sqlite3_vfs_register(&rows_vfs, 1);
}

}  // namespace
}  // namespace wharf::sqlite_rows

int rows_install(const sqlite3_api_routines* api) {
  return wharf::sqlite_rows::install(api);
}
