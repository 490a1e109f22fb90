#!/usr/bin/env bash
# An LMDB program makes a temporary environment in the usual way: it opens a file from mkstemp with MDB_NOSUBDIR, and deletes that
# and its lock file. It stores a row, and closes the environment. That happens ten times, and nothing is killed.
# Right: as on LMDB, nothing is left in the folder. CONTROL=1 deletes the two files after the close instead.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
compile <<'C'
int main(int count, char** words) {
  const int late = strcmp(words[1], "1") == 0;
  char path[] = "temp/cache-XXXXXX", lock[64];
  close(mkstemp(path));
  sprintf(lock, "%s-lock", path);
  MDB_env* env = open_env(path, MDB_NOSUBDIR, 0);
  if (!late) unlink(path), unlink(lock);
  store(env, "ship", "Aurora");
  mdb_env_close(env);
  if (late) unlink(path), unlink(lock);
}
C
steps() {
  mkdir temp
  for _ in {1..10}; do TMPDIR=$PWD/temp within 20 "$program" "${CONTROL:-0}"; done
  echo "$(find temp -mindepth 1 | wc -l) files are left, taking $(($(du -sk temp | cut -f1) / 1024)) MiB"
}
same_as_lmdb '0 files are left, taking 0 MiB'
