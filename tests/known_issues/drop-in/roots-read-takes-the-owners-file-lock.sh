#!/usr/bin/env bash
# A service's file has no stand-in yet, as after a conversion, a restore or mdb_env_copy. Root looks one row up with MDB_NOLOCK,
# locking the descriptor from mdb_env_get_fd, as `postmap -q` does. The service, which owns the file, then locks it and writes.
# Right: as on LMDB, it can. CONTROL=1 lets the service do the look-up.
source "$(dirname "$0")/../lib.sh"
source "$support/lmdb/compare.bash"
((EUID == 0)) || cannot "this needs root"
compile <<'C'
#include <errno.h>
#include <fcntl.h>
int main(int count, char** words) {
  const char role = *words[1];
  if (role != 'r' || getenv("CONTROL")) OK(setgid(65534)), OK(setuid(65534));
  MDB_env* env = open_env("db", MDB_NOSUBDIR | MDB_NOLOCK | (role == 'r' ? MDB_RDONLY : 0), 0);
  if (role != 'm') {
    int fd;
    OK(mdb_env_get_fd(env, &fd));
    OK(fcntl(fd, F_SETLKW, &(struct flock){.l_type = role == 'r' ? F_RDLCK : F_WRLCK}) ? errno : 0);
  }
  if (role != 'r') store(env, "k", words[1]);
  look_up(env, "k");
  mdb_env_close(env);
}
C
chmod 755 "$work"
steps() { chown 65534:65534 . && for role in made read written; do within 10 "$program" $role; done; }
same_as_lmdb 'k=made k=made k=written'
