// Who may read a host's database, for what cannot simply copy the main file's rights: a socket, and another host's first copy.
#pragma once

#include <sys/types.h>

#include <map>

#include "protocol/messages.h"

namespace wharf::cluster {

struct Readers {
  mode_t mode = 0;  // with an access list, only the owner's bits. 0 if there is no database
  gid_t group = 0;
  bool has_list = false;
};

// These throw Refused.
Readers readers_of(const std::string& path);
// Gives a private file the rights that the umask and every peer with a database allow.
void give_peers_rights(const std::string& path, const std::map<Name, Condition>& peers);

}  // namespace wharf::cluster
