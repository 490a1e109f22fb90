#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>

namespace bench {

// The engine returned something that the workload's rules forbid.
class WrongAnswer : public std::runtime_error {
 public:
  explicit WrongAnswer(const std::string& what) : std::runtime_error("wrong answer: " + what) {}
};

template <typename... Arguments>
void expect(bool right, fmt::format_string<const Arguments&...> otherwise, const Arguments&... arguments) {
  if (!right) throw WrongAnswer(fmt::format(otherwise, arguments...));
}

// Passes a system call's result through, unless it reports a failure.
template <typename Result>
Result checked(Result result, const std::string& action) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot " + action);
  return result;
}

}  // namespace bench
