// Making bytes durable that an earlier process left in the page cache.
#pragma once

#include "base/fail.h"
#include "platform/file.h"

namespace wharf {

// A new description's first sync also reports a failed write-back from before it was opened, if nobody has heard of
// that. So `write` gets a second try.
void rewrite_and_sync(const platform::File& file, const auto& write) {
  write();
  if (!caught([&] { file.sync(); }, Errc::io)) return;
  write();
  file.sync();
}

}  // namespace wharf
