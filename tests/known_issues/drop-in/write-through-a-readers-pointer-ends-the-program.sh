#!/usr/bin/env bash
# Under MDB_WRITEMAP a program counts hits through the pointer that a read transaction gave it, though lmdb.h forbids that.
# Right: as on LMDB, another reader sees the change at once, and it lasts. CONTROL=1 counts in a write transaction.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  const int control = *words[1] == '1';
  MDB_env* env = open_env("db", MDB_WRITEMAP | MDB_NOTLS, 0);
  store(env, "hits", "0");
  MDB_txn* txn = begin(env, control ? 0 : MDB_RDONLY);
  MDB_val value;
  OK(mdb_get(txn, open_db(txn, NULL, 0), TEXT("hits"), &value));
  ++*(char*)value.mv_data;
  if (control) OK(mdb_txn_commit(txn));
  look_up(env, "hits");
  if (!control) mdb_txn_abort(txn);
  mdb_env_close(env);
  look_up(open_env("db", 0, 0), "hits");
}
C
steps() { within 10 "$program" "${CONTROL:-0}"; }
same_as_lmdb 'hits=1 hits=1'
