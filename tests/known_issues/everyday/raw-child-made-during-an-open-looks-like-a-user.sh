#!/usr/bin/env bash
# One thread opens a database beside 150 other handles, and commits, while another starts helpers by _Fork, which never touch it.
# Right: the close succeeds while the helpers live. CONTROL=1 starts the helpers after the open.
source "$(dirname "$0")/../lib.sh"
needs g++ g++
cat >service.cpp <<'END'
#include <signal.h>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>
#include "wharf/wharf.h"
int main(int, char** words) {
  std::vector<wharf::Database> crowd;
  while (crowd.size() < 150) crowd.push_back(wharf::Database::open("port.db"));
  std::atomic<bool> is_open = false;
  const auto start_helpers = [&] {
    usleep(getpid() * 97 % 1500);
    for (int count = 0; count < 40 && (count == 0 || !is_open); ++count) {
      const int helper = _Fork();
      if (helper == 0) _exit(sleep(20));
      if (helper > 0) printf("%d\n", helper);
    }
  };
  std::thread starter;
  if (*words[1] != '1') starter = std::thread(start_helpers);
  wharf::Database database = wharf::Database::open("port.db");
  is_open = true;
  starter.joinable() ? starter.join() : start_helpers();
  const wharf::Table ships = database.table("ships");
  database.update([&](wharf::Transaction& txn) { txn.put(ships, "Borealis", "berth 5"); });
  fflush(stdout);
  crowd.clear();
  database.close();
}
END
g++ -std=c++20 -I"${project:?}/include" service.cpp "$project/build/lib/libwharf.a" -lisal -pthread -o service || cannot "no _Fork here"
"${wharf:?}" put port.db ships Aurora "berth 4" || wrong "no database can be made"
ulimit -n 4096 || cannot "too few descriptors"
for round in {1..100}; do
  ./service "${CONTROL:-0}" >helpers 2>said
  status=$?
  xargs -r kill -9 <helpers
  ((status == 0)) || wrong "round $round: $(<said)"
done
right "100 closes worked"
