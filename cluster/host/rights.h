// Who may read a host's database, for another host's first copy, which cannot simply take the main file's rights.
#pragma once

#include <filesystem>
#include <map>

#include "protocol/messages.h"

namespace wharf::cluster {

// For Condition::mode. The low nine bits are a mode, and with an access list only the owner's. Release 0.8 reads no others.
// They say whom the folders around the file keep out, and which group it has. That goes by name, since hosts number groups differently.
uint32_t describe_rights(const std::filesystem::path& database);  // throws Refused
// Gives a private file, which is to become `database`, the rights that the umask and every peer with a database allow.
void give_peers_rights(const std::string& path, const std::filesystem::path& database,
                       const std::map<Name, Condition>& peers);

}  // namespace wharf::cluster
