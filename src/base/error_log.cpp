#include "base/error_log.h"

namespace wharf {
namespace {

struct NoErrorLog final : ErrorLog {
  void record(const char* /*name*/, std::string_view /*message*/) const noexcept override {}
};

}  // namespace

const ErrorLog& ErrorLog::none() {
  static constexpr NoErrorLog log;
  return log;
}

bool ErrorLog::was_cut_short(const std::exception& error) {
  const auto* ours = dynamic_cast<const Error*>(&error);
  return ours != nullptr && (ours->code() == Errc::busy || ours->code() == Errc::interrupted);
}

}  // namespace wharf
