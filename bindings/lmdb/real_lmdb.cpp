#include "lmdb/real_lmdb.h"

#include <dlfcn.h>
#include <sysexits.h>
#include <syslog.h>

#include <array>

#include "lmdb/environment.h"

namespace wharf::lmdb {
namespace {

// Where the loader looks, in order, but for its cache.
std::vector<std::string> library_folders() {
  void* const program = dlopen(nullptr, RTLD_LAZY);
  Dl_serinfo size{};
  if (program == nullptr || dlinfo(program, RTLD_DI_SERINFOSIZE, &size) != 0) return {};
  std::vector<Dl_serinfo> room(size.dls_size / sizeof size + 1, size);
  if (dlinfo(program, RTLD_DI_SERINFO, room.data()) != 0) return {};
  std::vector<std::string> folders;
  for (const Dl_serpath& entry : std::span(&room[0].dls_serpath[0], size.dls_cnt))
    folders.emplace_back(entry.dls_name);
  return folders;
}

// It has one of the drop-in's names, so only a path leads to it.
void* load_real_library() {
  for (const std::string& folder : library_folders()) {
    for (const char* name : {"/liblmdb.so.0", "/liblmdb.so.0.0.0", "/liblmdb.so"}) {
      void* const library = dlopen((folder + name).c_str(), RTLD_NOW | RTLD_LOCAL);
      if (library == nullptr) continue;
      const auto version = reinterpret_cast<decltype(&mdb_version)>(dlsym(library, "mdb_version"));
      if (version != nullptr && std::strstr(version(nullptr, nullptr, nullptr), " on Wharf ") == nullptr)
        return library;
      dlclose(library);
    }
  }
  return nullptr;
}

// Before the program can confine itself, as with chroot.
void* const loaded_at_start = load_real_library();

// Whether the file starts as LMDB 0.9 writes it on this machine: a page's header, the magic number and version 1.
bool has_native_format(const Descriptor& data) {
  constexpr std::array<uint32_t, 2> expected = {0xBEEFC0DE, 1};
  std::array<uint32_t, 2> found{};
  return pread(data.number(), found.data(), sizeof found, sizeof(size_t) + 8) == sizeof found &&
         found == expected;
}

std::string how_to_convert(const std::string& path, unsigned flags) {
  const bool one_file = (flags & MDB_NOSUBDIR) != 0;
  return std::string("To convert it, run with the real LMDB: ") + (one_file ? "mdb_dump -n " : "mdb_dump ") +
         path + " | wharf load " + (one_file ? "NEW" : "NEW/data.mdb") +
         ". If it has named databases, send the output of mdb_dump -a down the same pipe, after the first";
}

void require_real_library(const std::string& path, unsigned flags) {
  if (real_library != nullptr) return;
  void* const library = loaded_at_start != nullptr ? loaded_at_start : load_real_library();
  if (library == nullptr) {
    stop_program(
        EX_CONFIG,
        path + " is in LMDB's own format, and was left untouched, since the real library was not found. " +
            how_to_convert(path, flags));
  }
  real_library = library;
  syslog(LOG_WARNING,
         "Wharf's drop-in leaves %s, and any other environment in LMDB's own format, to the real LMDB. %s",
         path.c_str(), how_to_convert(path, flags).c_str());
}

int hand_over_settings(MDB_env& env, MDB_env* real) {
  int code = REAL(mdb_env_set_userctx)(real, &env);
  if (code == 0) code = REAL(mdb_env_set_assert)(real, env.on_assertion);
  if (code == 0) code = REAL(mdb_env_set_maxdbs)(real, env.named_max);
  if (code == 0) code = REAL(mdb_env_set_maxreaders)(real, env.readers_max);
  if (code == 0) code = REAL(mdb_env_set_mapsize)(real, env.map_bytes);
  return code;
}

}  // namespace

void* real_symbol(const char* name) {
  return dlsym(real_library, name);
}

// The real library may call its own functions through the drop-in's.
MDB_env* real_handle(MDB_env* env) {
  return env == nullptr || is_real(env) ? env : env->real;
}

MDB_env* own_environment(MDB_env* env) {
  return is_real(env) ? static_cast<MDB_env*>(REAL(mdb_env_get_userctx)(env)) : env;
}

int open_with_real_lmdb(MDB_env& env, const char* path, unsigned flags, mdb_mode_t mode) {
  require_real_library(path, flags);
  MDB_env* real = nullptr;
  int code = REAL(mdb_env_create)(&real);
  if (code == 0) code = hand_over_settings(env, real);
  if (code == 0) code = REAL(mdb_env_open)(real, path, env.flags | flags, mode);
  if (code == 0) {
    env.real = real;
  } else {
    REAL(mdb_env_close)(real);
  }
  // On these errors programs delete the file, which may be another build's, such as one for 32 bits. They are also
  // LMDB's answers for a lock file that does not suit it, and for a file that was cut short.
  if ((code == MDB_INVALID || code == MDB_VERSION_MISMATCH) && !has_native_format(env.looked_at)) {
    stop_program(
        EX_CONFIG,
        std::string(path) +
            " is in a format of LMDB's that the real library here cannot read, and was left untouched. " +
            how_to_convert(path, flags));
  }
  return code;
}

}  // namespace wharf::lmdb
