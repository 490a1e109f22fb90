// LMDB's interface, and the one place where exceptions become its return codes.
#pragma once

#pragma GCC visibility push(default)
#include <lmdb.h>
#pragma GCC visibility pop

#include <cerrno>
#include <string>
#include <type_traits>

#include "common/at_exit.h"

namespace wharf::lmdb {

// Ends the call with an MDB_ code or an errno. mdb_strerror adds `detail` to that code's usual text.
[[noreturn, gnu::cold]] void refuse(int code, const std::string& detail);
[[noreturn, gnu::cold]] void refuse(int code, const char* detail);

// Ends the process, and says why on the standard error and in the system log.
[[noreturn, gnu::cold]] void stop_program(int status, const std::string& cause);

// For use in a catch block.
int code_of_current_exception() noexcept;

// `call` returns nothing, or a code such as MDB_NOTFOUND that is too common to throw.
template <class Call>
int guarded(const Call& call) noexcept {
  const InCall in_call;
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
