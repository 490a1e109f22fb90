// An environment in LMDB's own format is left to the real library, and every call on it is passed on.
//
// No error is safe to return for one, since some programs answer any failed open by deleting their data. The program
// keeps the MDB_env that it created here, and is given the real library's transactions and cursors as they are.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>

#include "lmdb/errors.h"

namespace wharf::lmdb {

inline std::atomic<void*> real_library = nullptr;  // until the first such environment

// The start of each of the drop-in's own handles, which tells it from the real library's.
class OwnHandle {
 public:
  OwnHandle() = default;
  OwnHandle(const OwnHandle& /*other*/) {}
  OwnHandle& operator=(const OwnHandle&) = delete;
  ~OwnHandle() { mark_ = 0; }

  static bool is_at(const void* handle) {
    uintptr_t mark = 0;
    std::memcpy(&mark, handle, sizeof mark);
    return mark == mark_for(handle);
  }

 private:
  static uintptr_t mark_for(const void* handle) { return ~reinterpret_cast<uintptr_t>(handle); }

  volatile uintptr_t mark_ = mark_for(this);  // so that the destructor's store is kept
};

inline bool is_real(const void* handle) {
  return real_library != nullptr && handle != nullptr && !OwnHandle::is_at(handle);
}

// The real library's handle, or null if the call is the drop-in's to answer.
template <class Handle>
Handle* real_handle(Handle* handle) {
  return is_real(handle) ? handle : nullptr;
}
MDB_env* real_handle(MDB_env* env);
// The one that the program knows.
MDB_env* own_environment(MDB_env* env);

// Takes mdb_env_open's arguments, and gives its result. It ends the process if no real library reads that format.
int open_with_real_lmdb(MDB_env& env, const char* path, unsigned flags, mdb_mode_t mode);

void* real_symbol(const char* name);

}  // namespace wharf::lmdb

#define REAL(function)                                                       \
  ([] {                                                                      \
    static std::atomic<void*> address;                                       \
    if (address == nullptr) address = ::wharf::lmdb::real_symbol(#function); \
    return reinterpret_cast<decltype(&(function))>(address.load());          \
  }())

// The first statement of an mdb_ function, with its own name and arguments.
#define PASS_ON_IF_REAL(function, handle, ...)               \
  if (auto* const real = ::wharf::lmdb::real_handle(handle)) \
  return REAL(function)(real __VA_OPT__(, ) __VA_ARGS__)
