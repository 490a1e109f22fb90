#!/usr/bin/env bash
# A program on the drop-in opens an environment that the real LMDB made.
# Right: it reads its row, as on LMDB. docs/lmdb-drop-in.md says that it is ended instead (L3), so this is by design.
# CONTROL=1 makes the environment on the drop-in.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  MDB_env* env = open_env("db", 0, 0);
  count > 1 ? store(env, "k", "v") : look_up(env, "k");
  mdb_env_close(env);
}
C
steps() { LD_LIBRARY_PATH=${CONTROL:+${LD_LIBRARY_PATH:-}} "$program" make && within 10 "$program"; }
same_as_lmdb 'k=v'
