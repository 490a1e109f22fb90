// Databases and their journals are ours. Temporary files, and all else, go to SQLite's own VFS.
#include "sqlite/vfs.h"

#include <unistd.h>

#include <array>
#include <cstddef>
#include <cstdio>
#include <mutex>
#include <vector>

#include "api/for_bindings.h"
#include "sqlite/busy_handler.h"
#include "sqlite/errors.h"
#include "sqlite/files.h"
#include "sqlite/handles.h"
#include "sqlite/header.h"
#include "sqlite/strict.h"
#include "wharf/files.h"

SQLITE_EXTENSION_INIT1

namespace wharf::sqlite {
namespace {

constexpr int sqlite_version_min = 3'039'000;  // for sqlite3_db_name
constexpr uint64_t searched_bytes_max = 256 << 10;

sqlite3_vfs* system_vfs;
sqlite3_vfs wharf_vfs;

// SQLite gives a new file at most the mode 644, or that of the file which modeof= names. Wharf keeps an empty file's rights.
int create_empty(const char* path, sqlite3_file* file, int flags) {
  const int code = system_vfs->xOpen(system_vfs, path, file, flags, nullptr);
  if (file->pMethods != nullptr) file->pMethods->xClose(file);
  file->pMethods = nullptr;
  return code;
}

// Returns the file's size. It reads through SQLite, since closing a descriptor of our own would drop the locks of this process's
// connections.
std::optional<uint64_t> read_start(const std::string& path, std::span<char> start) {
  if (access(path.c_str(), R_OK) != 0) return std::nullopt;
  const std::string name = path + '\0';  // SQLite's end with two zeros
  std::vector<std::max_align_t> room(system_vfs->szOsFile / sizeof(std::max_align_t) + 1);
  auto* const file = reinterpret_cast<sqlite3_file*>(room.data());
  sqlite3_int64 size = 0;
  int code =
      system_vfs->xOpen(system_vfs, name.c_str(), file, SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_READONLY, nullptr);
  if (code == SQLITE_OK) code = file->pMethods->xFileSize(file, &size);
  if (code == SQLITE_OK) code = file->pMethods->xRead(file, start.data(), static_cast<int>(start.size()), 0);
  if (file->pMethods != nullptr) file->pMethods->xClose(file);
  return code == SQLITE_OK || code == SQLITE_IOERR_SHORT_READ ? std::optional<uint64_t>(size) : std::nullopt;
}

// As the default VFS it meets every database of the program and its libraries, so it leaves SQLite's files to SQLite.
int open_database(const char* path, sqlite3_file* file, int flags, int* granted) {
  if (may_be_sqlite_file(path)) {
    if (!is_strict() && sqlite3_vfs_find(nullptr) == &wharf_vfs &&
        sqlite3_uri_parameter(uri_of(path, flags), "vfs") == nullptr)
      return system_vfs->xOpen(system_vfs, path, file, flags, granted);
    throw Error(Errc::incompatible,
                std::string(path) +
                    ": is not a Wharf database; if it is a SQLite file, convert it with `wharf import`");
  }
  if (const int code = prepare_to_open(path, file, flags); code != SQLITE_OK) return code;
  open_main_file(path, flags, file);
  if (granted != nullptr) *granted = flags;
  return SQLITE_OK;
}

int open(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* granted) {
  file->pMethods = nullptr;
  if (path != nullptr && (flags & SQLITE_OPEN_MAIN_DB) != 0)
    return guarded(SQLITE_CANTOPEN, [&] { return open_database(path, file, flags, granted); });
  const bool is_journal = path != nullptr && (flags & (SQLITE_OPEN_MAIN_JOURNAL | SQLITE_OPEN_WAL)) != 0;
  if (const std::optional<MainFile*> main = is_journal ? Handle::owner_of_journal(path) : std::nullopt) {
    const bool is_wal = (flags & SQLITE_OPEN_WAL) != 0;
    if (is_wal && *main == nullptr) return SQLITE_CANTOPEN;  // its commits would have nowhere to go
    if (granted != nullptr) *granted = flags;
    return guarded(SQLITE_CANTOPEN,
                   [&] { return is_wal ? open_wal(**main, file) : open_journal(*main, file), SQLITE_OK; });
  }
  return system_vfs->xOpen(system_vfs, path, file, flags, granted);
}

int find_file(sqlite3_vfs* /*vfs*/, const char* path, int kind, int* exists) {
  const std::optional<MainFile*> main = Handle::owner_of_journal(path);
  if (!main) return system_vfs->xAccess(system_vfs, path, kind, exists);
  const bool is_own_wal = *main != nullptr && std::string_view(path).ends_with("-wal");
  return guarded(SQLITE_IOERR_ACCESS,
                 [&] { return *exists = is_own_wal && offer_wal(path) ? 1 : 0, SQLITE_OK; });
}

// SQLite reads links by itself, so neither the kernel nor the engine would judge them.
int full_pathname(sqlite3_vfs* /*vfs*/, const char* path, int room, char* out) {
  const int code = system_vfs->xFullPathname(system_vfs, path, room, out);
  if (code != SQLITE_OK_SYMLINK) return code;
  return guarded(SQLITE_CANTOPEN, [&] {
    const std::string resolved = resolve_links(path);
    sqlite3_snprintf(room, out, "%s", resolved.c_str());
    return std::ssize(resolved) < room ? code : SQLITE_CANTOPEN;
  });
}

// These two take no lock by which preload_locks.cpp could know them.
void forbid_lockless_vfs() {
  for (const char* const name : {"unix-dotfile", "unix-none"}) {
    sqlite3_vfs* const vfs = sqlite3_vfs_find(name);
    if (vfs == nullptr) continue;
    vfs->xOpen = [](sqlite3_vfs* self, const char* path, sqlite3_file* file, int flags, int* granted) {
      if (path == nullptr || (flags & SQLITE_OPEN_MAIN_DB) == 0 || !is_strict())
        return system_vfs->xOpen(self, path, file, flags, granted);
      std::fprintf(stderr, "wharf: %s: is being opened by the VFS %s, which WHARF_SQLITE_STRICT forbids\n",
                   path, self->zName);
      file->pMethods = nullptr;
      return SQLITE_PERM;
    };
  }
}

void make_vfs() {
  system_vfs = sqlite3_vfs_find("unix");
  if (is_strict()) forbid_lockless_vfs();
  wharf_vfs = *system_vfs;
  wharf_vfs.zName = "wharf";
  wharf_vfs.szOsFile = std::max<int>(system_vfs->szOsFile, sizeof(File));
  wharf_vfs.xOpen = open;
  wharf_vfs.xFullPathname = full_pathname;
  wharf_vfs.xDelete = [](sqlite3_vfs*, const char* path, int syncs) {
    return Handle::owner_of_journal(path) ? SQLITE_OK : system_vfs->xDelete(system_vfs, path, syncs);
  };
  wharf_vfs.xAccess = find_file;
  wharf_vfs.xSleep = [](sqlite3_vfs*, int microseconds) {
    return BusyHandler::skips_sleep(microseconds) ? microseconds
                                                  : system_vfs->xSleep(system_vfs, microseconds);
  };
}

int install(char** message, const sqlite3_api_routines* api, bool as_default) {
  if (api->libversion_number() < sqlite_version_min) {
    *message = api->mprintf("wharf needs SQLite 3.39 or later, and this is %s", api->libversion());
    return SQLITE_ERROR;
  }
  // Another copy of this library serves it already. Two would not know of each other's connections.
  if (sqlite3_vfs* const other = api->vfs_find("wharf"); other != nullptr && other != &wharf_vfs) {
    const int code = as_default ? api->vfs_register(other, 1) : SQLITE_OK;
    return code == SQLITE_OK ? SQLITE_OK_LOAD_PERMANENTLY : code;
  }
  if (serves_another_sqlite(api)) {
    *message = api->mprintf(
        "wharf serves another copy of SQLite in this process; load a copy of wharf.so for this one");
    return SQLITE_ERROR;
  }
  static std::once_flag once;
  std::call_once(once, make_vfs);
  const int code = sqlite3_vfs_register(
      &wharf_vfs, as_default || is_strict() || sqlite3_vfs_find(nullptr) == &wharf_vfs ? 1 : 0);
  return code == SQLITE_OK ? SQLITE_OK_LOAD_PERMANENTLY : code;
}

}  // namespace

int prepare_to_open(const char* path, sqlite3_file* file, int& flags) {
  if (sqlite3_uri_boolean(uri_of(path, flags), "nolock", 0) != 0)
    throw Error(Errc::invalid_argument,
                std::string(path) + ": transactions need SQLite's locks; leave out nolock=1");
  if ((flags & SQLITE_OPEN_CREATE) != 0 && eaccess(path, F_OK) != 0 && should_create_database(path)) {
    if (const int code = create_empty(path, file, flags); code != SQLITE_OK) return code;
  }
  const bool is_writable = eaccess(path, W_OK) == 0;
  if (!is_writable && errno != ENOENT)
    flags = (flags & ~(SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE)) | SQLITE_OPEN_READONLY;
  if (is_writable) flags |= SQLITE_OPEN_CREATE;  // to SQLite, an empty file exists
  return SQLITE_OK;
}

bool may_be_sqlite_file(const std::string& path) {
  std::array<char, 16> start{};
  const std::optional<uint64_t> size = read_start(path, start);
  if (!size || may_be_database(*size, start)) return false;
  if (Bytes(start.data(), start.size()) == header::magic) return true;
  std::string pages(std::min(*size, searched_bytes_max), '\0');
  if (read_start(path, pages) && may_have_lost_header(path, pages))
    throw Error(Errc::corrupt, path + ": has lost its header; run `wharf salvage`, or restore a backup");
  return true;
}

bool is_wharf_vfs(const sqlite3_vfs* vfs) {
  return vfs == &wharf_vfs;
}

// The first that asks is served.
bool serves_another_sqlite(const sqlite3_api_routines* api) {
  static std::once_flag once;
  std::call_once(once, [&] { sqlite3_api = api; });
  return api != sqlite3_api;
}

}  // namespace wharf::sqlite

int sqlite3_wharf_init(sqlite3* /*connection*/, char** message, const sqlite3_api_routines* api) {
  return wharf::sqlite::install(message, api, false);
}

int sqlite3_wharf_default(sqlite3* /*connection*/, char** message, const sqlite3_api_routines* api) {
  return wharf::sqlite::install(message, api, true);
}
