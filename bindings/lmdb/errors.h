// LMDB's interface, and the one place where exceptions become its return codes.
#pragma once

#pragma GCC visibility push(default)
#include <lmdb.h>
#pragma GCC visibility pop

#include <pthread.h>

#include <cerrno>
#include <string>
#include <type_traits>

namespace wharf::lmdb {

// Ends the call with an MDB_ code or an errno. mdb_strerror adds `detail` to that code's usual text.
[[noreturn, gnu::cold]] void refuse(int code, const std::string& detail);
[[noreturn, gnu::cold]] void refuse(int code, const char* detail);

// For use in a catch block.
int code_of_current_exception() noexcept;

// No call is a cancellation point: a thread that was unwound in one would end the whole program.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

// `call` returns nothing, or a code such as MDB_NOTFOUND that is too common to throw.
template <class Call>
int guarded(const Call& call) noexcept {
  const Uncancellable uncancellable;
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Call>>) {
      call();
      return MDB_SUCCESS;
    } else {
      return call();
    }
  } catch (...) {
    return code_of_current_exception();
  }
}

template <class Value>
Value& required(Value* pointer) {
  if (pointer == nullptr) refuse(EINVAL, "an argument is NULL");
  return *pointer;
}

}  // namespace wharf::lmdb
