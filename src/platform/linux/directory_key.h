// Tells directories apart. Inode numbers alone do not: an overlay shows those of several subvolumes under one device.
#pragma once

#include <optional>
#include <string>

#include "platform/file.h"

namespace wharf::platform {

struct DirectoryKey {
  static DirectoryKey of(int directory);

  bool operator==(const DirectoryKey&) const = default;
  // If not, another directory with the same rights may have an equal key.
  bool is_certain() const { return place.has_value(); }

  FileIdentity identity;
  uint64_t rights;
  std::optional<std::string> place;  // its path by "/proc"; empty where inode numbers are known to be unique
};

}  // namespace wharf::platform
