// Releases before 0.8 kept a file for each fact in the relay's directory, where there is now one HostRecord.
#pragma once

#include <filesystem>

#include "protocol/host_record.h"

namespace wharf::cluster {

// These throw Refused or Error.
HostRecord read_old_notes(const std::filesystem::path& directory);
// Call it only once the record is durable, and the database's files keep older releases out.
void remove_old_notes(const std::filesystem::path& directory);

}  // namespace wharf::cluster
