#!/usr/bin/env bash
# A data loader begins a read transaction. Its data file is then deleted from its folder, and it forks a worker. Nothing is committed.
# The drop-in's documents say that reads go on after a deletion, and that an inherited reader works if no commit or checkpoint came between.
# Right: as on LMDB, the worker gets its row. CONTROL=1 leaves the file.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  MDB_env* env = open_env("db", 0, 0);
  store(env, "MSKU1", "cleared");
  MDB_txn* txn = begin(env, MDB_RDONLY);
  const MDB_dbi db = open_db(txn, NULL, 0);
  if (strcmp(words[1], "1") != 0 && system("rm db/data.mdb") != 0) return 1;
  show(txn, db, "MSKU1");
  if (fork() == 0) show(txn, db, "MSKU1");
  wait(NULL);
}
C
steps() { within 20 "$program" "${CONTROL:-0}"; }
same_as_lmdb 'MSKU1=cleared MSKU1=cleared'
