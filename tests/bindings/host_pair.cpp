// `host-pair STANDBY PRIMARY` runs a HostPair, for tests that have only public interfaces. It obeys each line, and answers with the
// number of forwarded commits so far. The lines are hold-commits, hold-verdicts, lose-links, fail-over and allow-only-standby.
// Any other only asks.
#include "support/host_pair.h"

#include <iostream>

int main(int count, char** words) {
  if (count != 3) return 2;
  wharf::test::HostPair hosts(words[1], words[2]);
  for (std::string line; std::getline(std::cin, line); std::cout << hosts.winners() << std::endl) {
    if (line == "hold-commits") hosts.hold({.commits = true});
    if (line == "hold-verdicts") hosts.hold({.verdicts = true});
    if (line == "lose-links") hosts.lose_links();
    if (line == "allow-only-standby") hosts.allow_only_standby();
    if (line == "fail-over") hosts.fail_over();
  }
}
