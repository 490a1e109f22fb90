#!/usr/bin/env bash
# An LMDB program's signal handler calls exit while that thread is inside the allocator, and holds the lock of another thread's arena.
# Right: as on LMDB, the program ends. CONTROL=1: the handler calls _exit.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
export CONTROL=${CONTROL:-0}

compile <<'C'
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
static void leave(int signal) {
  strcmp(getenv("CONTROL"), "1") == 0 ? _exit(0) : exit(0);
}
static void* report(void* unused) {
  void* volatile in_own_arena = malloc(1);
  malloc_stats();
  return in_own_arena;
}
int main(void) {
  MDB_env* env = open_env("db", 0, 0);
  store(env, "ship", "Aurora");
  look_up(env, "ship");
  // malloc_stats holds that lock while it writes, so a broken pipe brings the signal just then.
  int ends[2];
  if (pipe(ends) != 0 || close(ends[0]) != 0 || dup2(ends[1], 2) < 0) return 1;
  signal(SIGPIPE, leave);
  pthread_t thread;
  if (pthread_create(&thread, NULL, report, NULL) == 0) pthread_join(thread, NULL);
  return 1;
}
C
steps() { within 5 "$program"; }
same_as_lmdb 'ship=Aurora'
