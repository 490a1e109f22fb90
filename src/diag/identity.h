#pragma once

#include "diag/sealed.h"
#include "wharf/limits.h"

namespace wharf::diag {

// Who has opened a handle.
struct Identity {
  uint64_t incarnation = 0;
  uint32_t process_id = 0;         // as that process sees itself
  uint32_t process_namespace = 0;  // in which that id has a meaning; 0 if unknown
  int64_t clock_offset = 0;        // by which its time namespace is ahead of the host
  Text<34> program;
  Text<64> host;
  Text<limits::label_bytes_max> label;
};

// Messages end up in terminals and logs, so this writes every byte but plain ASCII as \xHH.
std::string as_plain_text(std::string_view text);

// As reports name a handle, in plain text.
std::string describe(const Identity& identity);

}  // namespace wharf::diag
