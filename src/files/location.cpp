#include "files/location.h"

#include "files/file_header.h"

namespace wharf {
namespace {

using platform::File;

// It does not verify the header, which the open does.
uint64_t database_id_in(const File& file) {
  Identity identity{};
  file.read(0, mutable_bytes_of(identity));
  return identity.database_id;
}

std::optional<uint64_t> id_if_in_lower_layer(const File& file) {
  if (platform::bytes_copied_to_write(file.path()) == 0) return std::nullopt;
  return database_id_in(file);
}

}  // namespace

Location::Location(const File& file)
    : path(file.path()),
      lower_database_id(id_if_in_lower_layer(file)),
      is_copy(platform::test_for_copy_of(file)),
      only(fingerprint(file)) {}

bool Location::admits(const File& file) const {
  if (!only) return true;
  const Fingerprint found = fingerprint(file);
  return found == only || (is_copy && is_copy(file)) ||
         (found.first == only->first && lower_database_id && lower_database_id == database_id_in(file));
}

}  // namespace wharf
