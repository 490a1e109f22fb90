#!/usr/bin/env bash
# A program on the drop-in confines itself with chroot, and then opens an environment that the real LMDB made.
# Right: it reads its row, as on LMDB. The drop-in cannot load the real library there, and ends the program.
# CONTROL=1 leaves the chroot out.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
((EUID == 0)) || cannot "run as root, for chroot"
compile <<'C'
int main(int count, char** words) {
  if (*words[1] == '0' && chroot(".") != 0) return perror("chroot"), 1;
  MDB_env* env = open_env("db", 0, 0);
  *words[1] == 'm' ? store(env, "k", "v") : look_up(env, "k");
  mdb_env_close(env);
}
C
steps() { LD_LIBRARY_PATH='' "$program" make && within 10 "$program" "${CONTROL:-0}"; }
same_as_lmdb 'k=v'
