#include "diag/identity.h"

#include "base/fail.h"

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
  const std::string_view label = identity.label.view();
  return concat("process ", identity.process_id, " (", as_plain_text(identity.program.view()), ") on host \"",
                as_plain_text(identity.host.view()), "\"",
                label.empty() ? "" : concat(", labelled \"", as_plain_text(label), "\""));
}

}  // namespace wharf::diag
