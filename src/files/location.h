// Which database a handle is to open.
#pragma once

#include "platform/file.h"

namespace wharf {

struct Location {
  // Whatever has that name.
  Location(const std::string& text) : path(text) {}
  Location(const char* text) : path(text) {}
  // That file and no other, found through its directory wherever that has gone.
  explicit Location(const platform::File& file) : path(file.path()), only(fingerprint(file)) {}

  static Location in_memory(const std::string& text) {
    Location location(text);
    location.way = Way::in_memory;
    return location;
  }

  bool admits(const platform::File& file) const { return !only || only == fingerprint(file); }

  // The birthmark tells it from a later file that got its number.
  using Fingerprint = std::pair<platform::FileIdentity, uint64_t>;
  static Fingerprint fingerprint(const platform::File& file) {
    return {file.status().identity, file.provenance().birthmark};
  }

  platform::Path path;
  std::optional<Fingerprint> only;
  // See txn/shedding.h.
  enum class Way {
    usual,
    with_room,  // a first opener of a closed file gives Errc::no_space unless a commit would have room too
    in_memory,  // alone with a closed file, which it may change, and with no side files on the disk
  } way = Way::usual;
};

}  // namespace wharf
