// `set-role DB ROLE` does to a database what a relay would, for tests that have only public interfaces. The roles:
//   standby, primary  of a cluster with no quorum
//   cut-off           a quorum's standby that has had one round, which counts for as long as the caller keeps a handle open
//   in-doubt          the same, with no round, and with a last commit that it does not know to be confirmed
//   answered          as it was, but the session has had a round
//   copying           a quorum's standby that has begun to install a copy
//   replaced          a quorum's primary that hears from nobody
//   unheard           the same, but its readers still get their answers
//   held              the same, but it holds writes, as until a second host votes
//   back              any of those three, once it has undone what was not confirmed, and confirms alone
#include "api/state.h"
#include "handle/freshness.h"
#include "replica/replica.h"

int main(int count, char** words) {
  using namespace wharf;
  if (count != 3) return 2;
  const Database database = Database::open(words[1]);
  Handle& handle = Database::State::engine_behind(database).handle();
  replica::Replica relay(handle);
  const std::string_view role = words[2];
  const auto answer_round = [&] { relay.release_reads(ask_for_round(handle.log().region())); };
  if (role == "answered") return answer_round(), 0;
  relay.allow_writes(false);
  if (role == "standby") return 0;
  if (role == "back") relay.undo_to(relay.confirmed().number);
  const bool is_alone = role == "primary" || role == "back";
  const auto confirming = is_alone ? replica::Confirming::alone : replica::Confirming::by_quorum;
  relay.confirm(relay.begin_term(relay.last().term + 1, confirming).number);
  if (role == "in-doubt") relay.begin_term(relay.last().term + 1, confirming);
  if (role != "in-doubt") answer_round();
  if (role == "unheard" || role == "held") relay.release_reads(UINT64_MAX);
  if (role == "copying") relay.begin_copy();
  if (role == "held") relay.hold_writes();
  if (role == "replaced" || role == "unheard") relay.allow_writes(true);
}
