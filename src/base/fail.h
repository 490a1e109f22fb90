// The two ways to fail: an Error for the caller, and an abort for our own bugs.
#pragma once

#include <optional>
#include <sstream>
#include <string_view>

#include "wharf/error.h"

namespace wharf {

template <class... Parts>
std::string concat(const Parts&... parts) {
  std::ostringstream text;
  (text << ... << parts);
  return std::move(text).str();
}

// Throws "file: message". The message gives the cause, then what to do about it.
template <class Thrown = Error, class... Parts>
[[noreturn, gnu::cold, gnu::noinline]] void fail(Errc code, std::string_view file, const Parts&... message) {
  throw Thrown(code, concat(file, ": ", message...));
}

// The optimizer must not look into these two from outside, even without inlining them. GCC 12 would take
// `x = f()` in `work` for certain, drop the value that `x` had, and so leave garbage there when `f` throws.
#if __has_cpp_attribute(gnu::noipa)
#define WHARF_OPAQUE [[gnu::noipa]]
#else
#define WHARF_OPAQUE
#endif

// Runs `work`, and says whether it ended without an Error or a failed allocation. It is for a failure that is itself the
// answer. For one that an operator should learn of, use ErrorLog::attempt.
template <class Work>
[[nodiscard]] WHARF_OPAQUE bool succeeds(Work work) {
  try {
    work();
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

// Runs `work`, and returns the Error that ended it if that has one of the `codes`. Any other is passed on.
[[nodiscard]] WHARF_OPAQUE std::optional<Error> caught(const auto& work, auto... codes) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    if (((error.code() != codes) && ...)) throw;
    return error;
  }
}

// Runs `work`, and drops its failure with no record. The caller states why that is right. If any `codes` are given, an Error
// with another is passed on.
void unrecorded(const char* /*reason*/, const auto& work, auto... codes) {
  if constexpr (sizeof...(codes) == 0) {
    [[maybe_unused]] const bool succeeded = succeeds(work);
  } else {
    [[maybe_unused]] const std::optional<Error> error = caught(work, codes...);
  }
}

[[noreturn]] void invariant_failed(const char* condition, const char* file, int line);

}  // namespace wharf

// Never for bad input or bad bytes on disk, which are Errors.
#define INVARIANT(condition) \
  ((condition) ? void() : ::wharf::invariant_failed(#condition, __FILE__, __LINE__))
