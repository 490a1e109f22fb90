#!/usr/bin/env bash
# One thread opens a database with no socket while another takes an fcntl lock on the main file's first byte. Right: the program has that lock
# while the handle is open. CONTROL=1 takes the lock before the open.
source "$(dirname "$0")/../lib.sh"
needs g++ g++
cat >service.cpp <<'END'
#include <fcntl.h>
#include <unistd.h>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include "wharf/wharf.h"
int main(int, char** words) {
  const wharf::Database first = wharf::Database::open("port.db");
  const int file = open("port.db", O_RDWR);
  for (int round = 1; round <= 3000; ++round) {
    struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
    std::thread locker([&] { usleep(rand() % 500), fcntl(file, F_SETLKW, &lock); });
    if (*words[1] == '1') locker.join();
    const wharf::Database database = wharf::Database::open("port.db", {.use_socket = false});
    if (locker.joinable()) locker.join();
    fcntl(file, F_OFD_GETLK, &lock);
    if (lock.l_type == F_UNLCK) return printf("round %d: the lock is gone\n", round), 1;
  }
}
END
g++ -std=c++20 -I"${project:?}/include" service.cpp "$project/build/lib/libwharf.a" -lisal -pthread -o service || cannot "it does not build"
said=$(./service "${CONTROL:-0}") && right "3,000 opens left the lock alone"
wrong "$said"
