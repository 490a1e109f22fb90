#!/usr/bin/env bash
# Under MDB_WRITEMAP a program changes a value through the pointer that a read transaction returned, and syncs.
# Right: as on LMDB the change is stored, or else the program is stopped. docs/lmdb-drop-in.md admits that it is not.
# CONTROL=1 uses a write transaction.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(void) {
  MDB_env* env = open_env("db", MDB_WRITEMAP, 0);
  store(env, "hits", "0");
  MDB_txn* txn = begin(env, getenv("CONTROL") ? 0 : MDB_RDONLY);
  MDB_val value;
  OK(mdb_get(txn, open_db(txn, NULL, 0), TEXT("hits"), &value));
  ++*(char*)value.mv_data;
  OK(mdb_txn_commit(txn));
  OK(mdb_env_sync(env, 1));
  look_up(env, "hits");
}
C
control 'hits=1'
seen=$(on wharf steps)
[[ $seen == *'[killed by'* || $seen == *'[exit'* ]] && right "it was stopped: $seen"
judge "$seen"
