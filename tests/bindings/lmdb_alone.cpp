// A program on a machine that has the drop-in and no real LMDB. Like Baloo, it deletes what it cannot open.
// With HAS_UPSTREAM_LMDB set, there is one that is called plain liblmdb.so.
// Usage: FOLDER FLAGS
#include <dlfcn.h>
#include <lmdb.h>

#include <filesystem>
#include <string>

// It takes the place of the C library's.
extern "C" [[gnu::visibility("default")]] void* dlopen(const char* file, int mode) noexcept {
  if (std::getenv("HAS_UPSTREAM_LMDB") == nullptr ||
      (file != nullptr && !std::string_view(file).ends_with(".so")))
    return nullptr;
  return reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_NEXT, "dlopen"))(file, mode);
}

int main(int count, char** words) {
  MDB_env* env = nullptr;
  if (count != 3 || mdb_env_create(&env) != 0) return 2;
  if (mdb_env_open(env, words[1], std::stoul(words[2]), 0600) != 0) std::filesystem::remove_all(words[1]);
  mdb_env_close(env);
}
