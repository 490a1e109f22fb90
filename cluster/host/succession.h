// How the primary of lagging standbys changes, and what a host notes of that. Everything here throws Refused or Error.
#pragma once

#include "host/home.h"
#include "host/inquiry.h"
#include "host/real_engine.h"

namespace wharf::cluster {

// Their text is for the operator.
std::string promote_host(const Home& home, RealEngine& engine);
std::string demote_host(const Home& home, RealEngine& engine);

// Notes an epoch that this host has followed or led.
void note_epoch(const Home& home, uint64_t epoch);
// Whether the host that sent this greeting may be a later primary than this one, or may follow one.
bool may_show_successor(const Home& home, uint64_t own_epoch, const Greeting& theirs);

// This host stepped down after that commit, for the primary of a later epoch. Its archiver passes that on.
struct Yield {
  Point last;
  uint64_t to_epoch = 0;
};
std::optional<Yield> last_yield(const Home& home);
// Demotes this primary, and notes that.
void yield_to(const Home& home, RealEngine& engine, const Greeting& theirs, const CopyServer::Log& log);
// Does so if a greeting may show a successor, and says whether it did.
bool yield_if_replaced(const Home& home, RealEngine& engine, const Greetings& greetings,
                       const CopyServer::Log& log);

// A primary is *unseated* when it stops confirming alone for a quorum's sake. Its files then no longer show that it was one.
void note_unseated(const Home& home, uint64_t own_epoch);
bool was_unseated(const Home& home, uint64_t last_epoch);
void forget_unseated(const Home& home);

}  // namespace wharf::cluster
