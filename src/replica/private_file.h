// The files in a relay's directory. Others may pass through that, so each file must keep them out by itself.
#pragma once

#include "platform/file.h"

namespace wharf::replica {

// For writing. If it does not exist, it is created for this user alone.
inline platform::File open_private_file(const platform::Path& path) {
  std::optional<platform::File> file = platform::File::open(path, platform::Access::write);
  if (!file) file = platform::File::create_for(path, path, {});
  if (!file) fail(Errc::io, path, "cannot be created; start the relay again");
  return std::move(*file);
}

}  // namespace wharf::replica
