// A restored database takes its source's increments only until its first commit, so no chore may make that commit.
#pragma once

#include "files/file_header.h"
#include "handle/handle.h"

namespace wharf {

inline bool is_unwritten_restore(const Handle& handle) {
  const SessionHeader& session = handle.log().region().header();
  if (parent_tag(session.salt) != HistoryTag::none || handle.ordered() != session.floor) return false;
  std::array<char, origin_bytes_max> origin{};
  handle.files().main().read(origin_offset, origin);
  return !all_zeros(origin);
}

}  // namespace wharf
