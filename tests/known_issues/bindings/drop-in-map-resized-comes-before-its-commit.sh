#!/usr/bin/env bash
# Two LMDB programs share an environment. One raises the map and commits rows that outgrow the old one. The other waits for the write
# lock, gets MDB_MAP_RESIZED, and does what lmdb.h says: mdb_env_set_mapsize(env, 0), and then it begins again. Nobody grows the map again.
# Right: as on LMDB, the second begin succeeds, since no call reveals a commit before its flush.
# CONTROL=1 has the second program begin only after the first one's commit has returned.
source "$(dirname "$0")/../lib.sh"
source "$here/lmdb.bash"
cat >program.c <<'C'
#include "lmdb-program.h"
int main(int argc, char** argv) {
  int opened[2], locked[2], status;
  char byte;
  MDB_txn* txn;
  MDB_dbi dbi;
  if (pipe(opened) || pipe(locked)) return 2;
  const pid_t grower = fork();
  if (grower < 0) return 2;
  if (grower == 0) {
    close(opened[1]);
    if (read(opened[0], &byte, 1) != 1) return 2;
    MDB_env* env = open_environment(argv[1], 64 << 20, 0);
    MDB_val key = {4, "more"}, value = {100 << 10, calloc(100, 1 << 10)};
    MUST(mdb_txn_begin(env, NULL, 0, &txn));
    MUST(mdb_dbi_open(txn, NULL, 0, &dbi));
    MUST(mdb_put(txn, dbi, &key, &value, 0));
    if (!is_control()) write(locked[1], "x", 1), usleep(20000);
    MUST(mdb_txn_commit(txn));
    if (is_control()) write(locked[1], "x", 1);
    mdb_env_close(env);
    return 0;
  }
  close(locked[1]);
  MDB_env* env = open_environment(argv[1], 1 << 20, 0);
  MDB_val key = {5, "first"}, value = {960 << 10, calloc(960, 1 << 10)};
  MUST(mdb_txn_begin(env, NULL, 0, &txn));
  MUST(mdb_dbi_open(txn, NULL, 0, &dbi));
  MUST(mdb_put(txn, dbi, &key, &value, 0));
  MUST(mdb_txn_commit(txn));
  write(opened[1], "x", 1);
  if (read(locked[0], &byte, 1) != 1) return 2;
  int code = mdb_txn_begin(env, NULL, 0, &txn);
  if (code == MDB_MAP_RESIZED) {
    MUST(mdb_env_set_mapsize(env, 0));
    code = mdb_txn_begin(env, NULL, 0, &txn);
  }
  puts(code == 0 ? "begun" : mdb_strerror(code));
  if (code == 0) mdb_txn_abort(txn);
  waitpid(grower, &status, 0);
  mdb_env_close(env);
  return status == 0 ? 0 : 2;
}
C
build_program
for round in {1..20}; do
  mkdir real wharf
  [[ $(./program real) == begun ]] || cannot "it fails on the real LMDB"
  on_drop_in timeout 20 ./program wharf >>said || cannot "the program failed"
  rm -r real wharf
done
failed=$(grep -vc begun said)
((failed == 0)) || wrong "the second begin failed in $failed of 20 rounds, and in none on LMDB: $(grep -vm 1 begun said)"
right "the second begin succeeded in all 20 rounds"
