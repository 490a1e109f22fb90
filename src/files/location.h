// Which database a handle is to open.
#pragma once

#include "platform/file.h"

namespace wharf {

struct Location {
  // Whatever has that name.
  Location(const std::string& text) : path(text) {}
  Location(const char* text) : path(text) {}
  // That file and no other, found through its directory wherever that has gone.
  explicit Location(const platform::File& file);

  // Whatever has that name in that directory, which was found by links that have been judged. No other is followed.
  static Location judged(const platform::Path& resolved) {
    Location location(resolved.text());
    location.path = resolved;
    location.is_judged = true;
    return location;
  }

  bool admits(const platform::File& file) const;

  // The birthmark tells it from a later file that got its number.
  using Fingerprint = std::pair<platform::FileIdentity, uint64_t>;
  static Fingerprint fingerprint(const platform::File& file) {
    return {file.status().identity, file.provenance().birthmark};
  }

  platform::Path path;
  // Of a file in an overlay's lower layer. A writer's copy of it keeps its number, which no other file gets, but is born anew.
  std::optional<uint64_t> lower_database_id;
  std::function<bool(const platform::File&)>
      is_copy;  // for one with several names, whose copy gets another number
  std::optional<Fingerprint> only;
  bool is_judged = false;
  bool is_for_relay = false;  // which may open files from before their quorum (files/quorum_file.h)
};

}  // namespace wharf
