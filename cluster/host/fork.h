// A *fork* gives a quorum's member a new id, with every commit that it has stored, and makes it the only member of a new cluster.
// Hosts that still have the old id may go on confirming, but no relay, ticket, increment or archive takes the two for one database.
//
// It is a backup and a restore, so the old files stay as they are until one rename replaces them. The relay steps aside meanwhile.
#pragma once

#include <functional>

#include "host/enrolment.h"

namespace wharf::cluster {

// The command's side. These return the new enrolment, and throw Refused or Error.
Enrolment fork_database(const std::filesystem::path& database, const Enrolment& old,
                        const std::function<void()>& dismiss_relay);
// None unless a fork was cut short after that rename. Until it is finished, nobody can open the database.
std::optional<Enrolment> finish_interrupted_fork(const std::filesystem::path& database, const Enrolment& old);

// The relay's side. If `relay` throws StepsAside, it is called again once the command has ended.
struct StepsAside : std::exception {};
void outlast_forks(const std::filesystem::path& database, const std::function<bool()>& is_stopped,
                   const std::function<void()>& relay);

}  // namespace wharf::cluster
