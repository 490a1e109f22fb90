#!/usr/bin/env bash
# A program that starts afresh on MDB_INVALID, as CFEngine does, has its rows on the drop-in. It is run once on the real LMDB.
# Right: the rows are still there on the drop-in afterwards. docs/lmdb-drop-in.md admits that they are not.
# CONTROL=1 leaves that run out.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  MDB_env* env;
  if (*words[1] == 'r') {
    OK(mdb_env_create(&env));
    return mdb_env_open(env, "db", 0, 0644) == MDB_INVALID ? unlink("db/data.mdb") : 0;
  }
  env = open_env("db", 0, 0);
  *words[1] == 's' ? store(env, "k", "v") : look_up(env, "k");
  mdb_env_close(env);
}
C
steps() {
  "$program" store
  [[ ${CONTROL:-} ]] || LD_LIBRARY_PATH='' "$program" repair
  within 10 "$program" look
}
same_as_lmdb 'k=v'
