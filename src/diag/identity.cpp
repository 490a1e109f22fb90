#include "diag/identity.h"

#include "base/fail.h"
#include "wharf/diagnostics.h"

namespace wharf::diag {

std::string as_plain_text(std::string_view text) {
  constexpr std::string_view digits = "0123456789abcdef";
  std::string plain;
  for (const unsigned char byte : text) {
    if (byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\') {
      plain += static_cast<char>(byte);
    } else {
      plain += {'\\', 'x', digits[byte >> 4], digits[byte & 15]};
    }
  }
  return plain;
}

std::string describe(const Identity& identity) {
  return describe(HandleInfo{.process_id = static_cast<int>(identity.process_id),
                             .program = as_plain_text(identity.program.view()),
                             .host = as_plain_text(identity.host.view()),
                             .label = as_plain_text(identity.label.view())});
}

}  // namespace wharf::diag

std::string wharf::describe(const HandleInfo& handle) {
  return concat(handle.label.empty() ? "" : concat('"', handle.label, "\" "), handle.program, "[",
                handle.process_id, "] on ", handle.host);
}
