// Under LD_PRELOAD, these take the place of SQLite's three ways to open, and make "wharf" its default VFS first.
//
// A program may load SQLite late and privately, as Python does. So each looks for the function that the dynamic linker
// would have given its caller. A module that is loaded with RTLD_DEEPBIND, as PHP's are, is bound past them, so `dlopen`
// prepares its SQLite. No VFS hears of SQLite's two calls for a checkpoint, so those are replaced too.
#define SQLITE_CORE  // the names are the functions themselves here
#include <dlfcn.h>
#include <gnu/libc-version.h>
#include <link.h>

#include <atomic>
#include <cstdio>
#include <cstring>

#include "sqlite/checkpoint.h"
#include "sqlite/trial.h"
#include "sqlite/vfs.h"

extern const sqlite3_api_routines* sqlite3_api;  // which lies in the SQLite that we serve

namespace wharf::sqlite {
namespace {

// The loaded library that holds an address.
class Library {
 public:
  explicit Library(const void* address) {
    if (Dl_info found{}; dladdr(address, &found) != 0)
      handle_ = dlopen(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  }
  Library(const Library&) = delete;
  Library& operator=(const Library&) = delete;
  ~Library() {
    if (handle_ != nullptr) dlclose(handle_);
  }

  // Another copy of this library may come next. It would not find the SQLite behind our caller.
  void* find(const char* name) const {
    void* const next = find_next(name);
    if (next == nullptr || Library(next).find_own("sqlite3_wharf_init") == nullptr) return next;
    return Library(find_next("sqlite3_libversion")).find_own(name);
  }

 private:
  void* find_own(const char* name) const { return handle_ != nullptr ? dlsym(handle_, name) : nullptr; }
  void* find_next(const char* name) const {
    void* const found = dlsym(RTLD_NEXT, name);
    return found != nullptr ? found : find_own(name);
  }

  void* handle_ = nullptr;
};

const link_map* map_of(const void* address) {
  Dl_info found{};
  void* map = nullptr;
  dladdr1(address, &found, &map, RTLD_DL_LINKMAP);
  return static_cast<const link_map*>(map);
}

// Only then does it come before the C library. SQLite loads an extension globally, so later modules are bound to that too.
bool is_preloaded() {
  const link_map* const own = map_of(reinterpret_cast<const void*>(map_of));
  const link_map* map = map_of(reinterpret_cast<const void*>(gnu_get_libc_version));
  while (map != nullptr && map != own) map = map->l_prev;
  return map != nullptr;
}

int register_as_default(sqlite3* connection, char** message, const sqlite3_api_routines* api) {
  if (api == nullptr) {
    std::fputs("wharf: this SQLite was built without extensions\n", stderr);
    return SQLITE_ERROR;
  }
  if (std::strcmp(api->vfs_find(nullptr)->zName, "unix") != 0)
    return SQLITE_OK;  // ours, or the program's choice
  if (serves_another_sqlite(api)) {
    static std::atomic_flag has_warned;
    if (!has_warned.test_and_set())
      std::fputs(
          "wharf: a second copy of SQLite in this process stays on its own files; to change that, load a "
          "copy of wharf.so into it\n",
          stderr);
    return SQLITE_OK;
  }
  if (sqlite3_wharf_default(connection, message, api) == SQLITE_OK_LOAD_PERMANENTLY) return SQLITE_OK;
  if (*message != nullptr) std::fprintf(stderr, "%s\n", *message);
  return SQLITE_ERROR;
}

// SQLite gives out its table of functions only as it opens a connection. If that fails, so will the program's own open,
// for the same reason.
void prepare(const auto& find) {
  if (!is_preloaded()) return;
  auto* const find_vfs = reinterpret_cast<decltype(sqlite3_vfs_find)*>(find("sqlite3_vfs_find"));
  auto* const extend =
      reinterpret_cast<int (*)(decltype(register_as_default))>(find("sqlite3_auto_extension"));
  auto* const open = reinterpret_cast<decltype(sqlite3_open)*>(find("sqlite3_open"));
  auto* const close = reinterpret_cast<decltype(sqlite3_close)*>(find("sqlite3_close"));
  if (find_vfs == nullptr || extend == nullptr || open == nullptr || close == nullptr) return;
  const sqlite3_vfs* const usual = find_vfs(nullptr);
  if (usual == nullptr || std::strcmp(usual->zName, "unix") != 0) return;
  extend(register_as_default);
  sqlite3* connection = nullptr;
  open(":memory:", &connection);
  close(connection);
}

template <class Name, class... Rest>
int open_for(const void* return_address, const char* function, Name path, sqlite3** connection,
             Rest... rest) {
  const Library caller(is_in_trial() ? sqlite3_api : return_address);
  auto* const real = reinterpret_cast<int (*)(Name, sqlite3**, Rest...)>(caller.find(function));
  if (real == nullptr) {
    std::fprintf(stderr, "wharf: cannot find the SQLite behind %s; load wharf.so as an extension\n",
                 function);
    *connection = nullptr;
    return SQLITE_CANTOPEN;
  }
  if (!is_in_trial()) prepare([&](const char* name) { return caller.find(name); });
  return real(path, connection, rest...);
}

// An extension calls through SQLite's table of functions, and is linked with no SQLite.
int checkpoint_for(const void* return_address, sqlite3* connection, const char* schema, int mode, int* logged,
                   int* copied) {
  const Library caller(return_address), served(sqlite3_api);
  const Library& sqlite = caller.find("sqlite3_wal_checkpoint_v2") != nullptr ? caller : served;
  auto* const real =
      reinterpret_cast<decltype(sqlite3_wal_checkpoint_v2)*>(sqlite.find("sqlite3_wal_checkpoint_v2"));
  auto* const name_at = reinterpret_cast<decltype(sqlite3_db_name)*>(sqlite.find("sqlite3_db_name"));
  auto* const control =
      reinterpret_cast<decltype(sqlite3_file_control)*>(sqlite.find("sqlite3_file_control"));
  const int code = real != nullptr ? real(connection, schema, mode, logged, copied) : SQLITE_ERROR;
  return code != SQLITE_OK || name_at == nullptr ? code
                                                 : make_files_whole(connection, schema, name_at, control);
}

[[gnu::noinline]] decltype(dlopen)* next_dlopen() {
  return reinterpret_cast<decltype(dlopen)*>(dlsym(RTLD_NEXT, "dlopen"));
}

// That SQLite stays loaded, since the VFS serves no other, and a server may load its modules twice.
void* load_deeply_bound(const char* path, int flags) noexcept {
  void* const module = next_dlopen()(path, flags);
  if (module == nullptr) return nullptr;
  const void* const function = dlsym(module, "sqlite3_auto_extension");
  if (Dl_info found{}; function != nullptr && dladdr(function, &found) != 0) {
    if (void* const sqlite = next_dlopen()(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD))
      prepare([&](const char* name) { return dlsym(sqlite, name); });
  }
  dlerror();  // NOLINT(concurrency-mt-unsafe): the caller's load did not fail
  return module;
}

}  // namespace
}  // namespace wharf::sqlite

using wharf::sqlite::checkpoint_for;
using wharf::sqlite::open_for;

[[gnu::visibility("default")]] int sqlite3_open(const char* filename, sqlite3** ppDb) {
  return open_for(__builtin_return_address(0), "sqlite3_open", filename, ppDb);
}

[[gnu::visibility("default")]] int sqlite3_open16(const void* filename, sqlite3** ppDb) {
  return open_for(__builtin_return_address(0), "sqlite3_open16", filename, ppDb);
}

[[gnu::visibility("default")]] int sqlite3_open_v2(const char* filename, sqlite3** ppDb, int flags,
                                                   const char* zVfs) {
  return open_for(__builtin_return_address(0), "sqlite3_open_v2", filename, ppDb, flags, zVfs);
}

[[gnu::visibility("default")]] int sqlite3_wal_checkpoint(sqlite3* db, const char* zDb) {
  return checkpoint_for(__builtin_return_address(0), db, zDb, SQLITE_CHECKPOINT_PASSIVE, nullptr, nullptr);
}

[[gnu::visibility("default")]] int sqlite3_wal_checkpoint_v2(sqlite3* db, const char* zDb, int eMode,
                                                             int* pnLog, int* pnCkpt) {
  return checkpoint_for(__builtin_return_address(0), db, zDb, eMode, pnLog, pnCkpt);
}

// The dynamic linker takes its search path and $ORIGIN from the return address. So this ends in a jump in
// every kind of build, and only a plain path, which needs neither, comes back to us.
#ifdef __clang__
#define WHARF_OPTIMIZED
#define WHARF_JUMP [[clang::musttail]]
#else
#define WHARF_OPTIMIZED [[gnu::optimize("O2", "optimize-sibling-calls"), gnu::no_sanitize_thread]]
#define WHARF_JUMP
#endif
// It has another name here, since Clang cannot jump out of a function that is noexcept.
[[gnu::visibility("default")]] WHARF_OPTIMIZED void* load_library(const char* file,
                                                                  int mode) __asm__("dlopen");
void* load_library(const char* file, int mode) {
  const bool is_deep = (mode & RTLD_DEEPBIND) != 0 && file != nullptr && std::strchr(file, '/') != nullptr &&
                       std::strchr(file, '$') == nullptr;
  decltype(load_library)* const load =
      is_deep ? wharf::sqlite::load_deeply_bound : wharf::sqlite::next_dlopen();
  WHARF_JUMP return load(file, mode);
}
