#!/usr/bin/env bash
# An LMDB program's signal handler calls exit during an LMDB call, and an exit handler aborts another reader.
# Right: as on LMDB, the program ends. CONTROL=1: the handler calls _exit.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
export CONTROL=${CONTROL:-0}

compile <<'C'
#include <signal.h>
static MDB_txn* kept;
static void finish(void) { mdb_txn_abort(kept); }
static void leave(int signal) {
  strcmp(getenv("CONTROL"), "1") == 0 ? _exit(0) : exit(0);
}
int main(void) {
  MDB_env* env = open_env("db", MDB_NOTLS, 0);
  store(env, "ship", "Aurora");
  if (mdb_txn_begin(env, NULL, MDB_RDONLY, &kept) != 0) return 1;
  atexit(finish);
  signal(SIGALRM, leave);
  ualarm(5000, 0);
  for (MDB_txn* txn; mdb_txn_begin(env, NULL, MDB_RDONLY, &txn) == 0;) mdb_txn_abort(txn);
  return 1;
}
C
steps() {
  for _ in {1..500}; do within 5 "$program" 2>/dev/null || return; done
  echo "all ended"
}
same_as_lmdb 'all ended'
