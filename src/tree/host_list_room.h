// The end of the root page holds a lagging cluster's list of hosts (cluster/protocol/host_list.h). The engine only stores it.
// It owns no page, so a change needs no room, and a release that does not know it passes it by.
#pragma once

#include <algorithm>

#include "tree/root_record.h"

namespace wharf::tree {

inline constexpr size_t host_list_offset = 416;  // in the root page's body, after the feed's settings

inline std::string read_host_list(PageReader& pages) {
  return {pages.read(root_page).body() + host_list_offset, pages.body_bytes() - host_list_offset};
}

inline void write_host_list(PageEditor& pages, std::string_view bytes) {
  INVARIANT(host_list_offset + bytes.size() <= pages.body_bytes());
  char* const body = pages.edit(root_page);
  std::fill(std::ranges::copy(bytes, body + host_list_offset).out, body + pages.body_bytes(), '\0');
}

}  // namespace wharf::tree
