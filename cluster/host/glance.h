// What a database's own files say of its place in a cluster, whether or not it has a relay. These throw Error.
#pragma once

#include <filesystem>

#include "handle/handle.h"
#include "wharf/wharf.h"

namespace wharf::cluster {

struct Glance {
  bool is_member = false;
  bool confirms_alone = false;
  bool by_quorum = false;
  bool is_half_copied = false;
  std::string database;  // its id
  uint64_t term = 0;
  uint64_t commit = 0;
  uint64_t stored = 0;  // the last commit, confirmed or not, which is of that term
};

std::string spelled_id(uint64_t database_id);

// An empty file is none. An open that is refused may leave one.
bool has_database_at(const std::filesystem::path& path);

Glance glance_at(Database& database);
Glance glance_at(const std::filesystem::path& path);
Glance glance_at_peer(const std::filesystem::path& path);     // Errc::invalid_argument if it is none
std::string host_list_at(const std::filesystem::path& path);  // as protocol/host_list.h encodes it

}  // namespace wharf::cluster
