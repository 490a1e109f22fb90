// A restored database takes its source's increments only until its first commit, so no chore may make that commit.
#pragma once

#include "files/file_header.h"
#include "pager/pager.h"

namespace wharf {

inline bool is_unwritten_restore(const Pager& pager) {
  const SessionHeader& session = pager.log().region().header();
  if (parent_tag(session.salt) != HistoryTag::none || pager.ordered() != session.floor) return false;
  std::array<char, origin_bytes_max> origin{};
  pager.files().main().read(origin_offset, origin);
  return !all_zeros(origin);
}

}  // namespace wharf
