#!/usr/bin/env bash
# An LMDB program has four threads whose write transactions take 2 ms. Its main thread calls exit(0), as a daemon does when it is told to stop.
# Right: exit closes the environment, so that data.mdb alone has every commit; or else standard error says that it could not.
# CONTROL=1 has one writing thread.
source "$(dirname "$0")/../lib.sh"
source "$here/lmdb.bash"
cat >program.c <<'C'
#include "lmdb-program.h"
static MDB_env* env;
static _Atomic long next, committed;
static void* write_rows(void* unused) {
  for (;; ++committed) {
    long number = next++;
    MDB_txn* txn;
    MDB_dbi dbi;
    MDB_val row = {sizeof number, &number};
    MUST(mdb_txn_begin(env, NULL, 0, &txn));
    MUST(mdb_dbi_open(txn, NULL, 0, &dbi));
    MUST(mdb_put(txn, dbi, &row, &row, 0));
    usleep(2000); /* the work of the transaction */
    MUST(mdb_txn_commit(txn));
  }
}
int main(int argc, char** argv) {
  MDB_stat stat;
  pthread_t thread;
  env = open_environment(argv[2], 64 << 20, 0);
  if (strcmp(argv[1], "count") == 0) {
    MUST(mdb_env_stat(env, &stat));
    return printf("%zu\n", stat.ms_entries), 0;
  }
  for (int count = is_control() ? 1 : 4; count > 0; --count) MUST(pthread_create(&thread, NULL, write_rows, NULL));
  while (committed < 100) usleep(1000);
  exit(0);
}
C
build_program
mkdir env copy
on_drop_in timeout 60 ./program write env 2>said || cannot "the program failed: $(cat said)"
[[ -s said ]] && right "it says: $(cat said)"
cp env/data.mdb copy/
rows=$(on_drop_in ./program count copy 2>&1) && ((rows >= 100)) && right "data.mdb alone has all $rows rows"
wrong "exit said nothing and left $(cd env && echo *); a copy of data.mdb gives: ${rows:0:200}"
