#!/usr/bin/env bash
# A cache deletes its file and starts afresh after any error in opening. It stores a row on the drop-in, is run once on the real
# LMDB by mistake, and then on the drop-in again. Right: the row is still there. CONTROL=1: it does so only after MDB_INVALID.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
export CONTROL=${CONTROL:-0}

compile <<'C'
int main(int count, char** arguments) {
  MDB_env* env;
  mkdir("db", 0755);
  OK(mdb_env_create(&env));
  const int code = mdb_env_open(env, "db", 0, 0644);
  mdb_env_close(env);
  if (strcmp(getenv("CONTROL"), "1") == 0 ? code == MDB_INVALID : code != 0) unlink("db/data.mdb");
  env = open_env("db", 0, 0);
  if (count > 1) store(env, "ship", arguments[1]);
  look_up(env, "ship");
  mdb_env_close(env);
}
C
[[ $(on wharf "$program" Aurora) == ship=Aurora ]] || cannot "the set-up failed"
(cd wharf && "$program" >/dev/null)
saw=$(on wharf "$program")
[[ $saw == ship=Aurora ]] && right "the row is still there"
wrong "after one run on the real LMDB: $saw"
