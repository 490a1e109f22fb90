#!/usr/bin/env bash
# A program's error path calls mdb_env_close without aborting its write transaction. It then opens the environment again, and writes.
# With HOW=thread, a thread ends with its write transaction open, and another process writes.
# Right: as on LMDB, the next writer commits. CONTROL=1 aborts the transaction first.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
#include <pthread.h>
static void* half_write(void* env) {
  MDB_txn* txn = begin(env, 0);
  put(txn, open_db(txn, NULL, 0), "k", "half");
  if (getenv("CONTROL")) mdb_txn_abort(txn);
  return NULL;
}

int main(int count, char** words) {
  MDB_env* env = open_env("db", 0, 0);
  if (count > 1 && strcmp(words[1], "thread") == 0) {
    pthread_t thread;
    OK(pthread_create(&thread, NULL, half_write, env));
    OK(pthread_join(thread, NULL));
    return system(words[0]);
  }
  if (count > 1) half_write(env), mdb_env_close(env), env = open_env("db", 0, 0);
  store(env, "k", "whole");
  look_up(env, "k");
}
C
steps() { within 10 "$program" "${HOW:-close}"; }
same_as_lmdb 'k=whole'
