// `set-role DB standby|primary|cut-off` does to a database what a relay would, for tests that have only public interfaces.
#include "api/state.h"
#include "replica/replica.h"

int main(int count, char** words) {
  using namespace wharf;
  if (count != 3) return 2;
  const Database database = Database::open(words[1]);
  replica::Replica relay(Database::State::engine_behind(database).pager());
  const std::string_view role = words[2];
  relay.allow_writes(false);
  if (role == "standby") return 0;
  const auto confirming = role == "primary" ? replica::Confirming::alone : replica::Confirming::by_quorum;
  relay.confirm(relay.begin_epoch(relay.last().epoch + 1, confirming).number);
}
