#!/usr/bin/env bash
# A program commits 100 rows, reads one, and calls mdb_env_close without ending its read transaction. It is the last user, so
# data.mdb is then copied alone. Right: as on LMDB the copy has the rows, or else the close says on the standard error that it
# could not finish. CONTROL=1 ends the read transaction first.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  MDB_env* env = open_env(words[1], 0, 0);
  if (count > 2) return look_up(env, "row 99"), mdb_env_close(env), 0;
  char key[16];
  for (int row = 0; row < 100; ++row) sprintf(key, "row %d", row), store(env, key, "stored");
  MDB_txn* reader = begin(env, MDB_RDONLY);
  if (getenv("CONTROL")) mdb_txn_abort(reader);
  mdb_env_close(env);
}
C
steps() { within 20 "$program" db && mkdir copy && cp db/data.mdb copy && within 20 "$program" copy read; }
control 'row 99=stored'
seen=$(on wharf steps)
[[ $seen == wharf:* ]] && right "the close said: ${seen:0:200}"
judge "$seen"
