#!/usr/bin/env bash
# A program opens an environment that has another version of LMDB's format. Right: as on LMDB, it gets an error.
# The drop-in ends it, since some programs delete what they cannot open. CONTROL=1 leaves the version alone.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  MDB_env* env;
  mkdir("db", 0755);
  OK(mdb_env_create(&env));
  puts(mdb_env_open(env, "db", 0, 0644) == 0 ? "opened" : "refused");
  mdb_env_close(env);
}
C
steps() {
  LD_LIBRARY_PATH='' "$program" >/dev/null
  [[ ${CONTROL:-} == 1 ]] || printf '\2' | dd of=db/data.mdb bs=1 seek=20 conv=notrunc status=none
  within 10 "$program"
}
same_as_lmdb '(opened|refused)'
