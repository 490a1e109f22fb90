// Shows whether a file has been truncated to nothing, whatever was written to it afterwards. It is a private copy of the file's
// first page, which the kernel discards at such a truncation and at no other time.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

// Thread-safe. It raises no SIGBUS, so it needs no handler.
class Tripwire {
 public:
  explicit Tripwire(const File& file);  // Errc::io if the file's first page cannot be read

  bool is_tripped() const noexcept;  // one system call

  // For as long as the returned *sign* lasts, whoever can take `memory` from this process through /proc can look at this tripwire.
  // The sign must go before the tripwire does.
  Mapping show_to_holders_of(const File& memory) const;
  enum class State { intact, tripped, unknown };
  // At one that this process or thread shows so. It may be paused. Unknown if it shows none, is dying, or the kernel will not say.
  static State look_in(int process, const File& memory);

 private:
  Mapping page_;
};

}  // namespace wharf::platform
