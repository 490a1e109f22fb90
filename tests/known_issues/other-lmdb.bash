# shellcheck shell=bash
# build_for NAME: makes system/NAME, the real LMDB under another distribution's name, and ./program, which links it.
# The program stores a row in the folder env, and prints the library's version.
needs patchelf patchelf && needs cc gcc
build_for() {
  mkdir system env && cp -L "$(cc -print-file-name=liblmdb.so)" "system/$1" && patchelf --set-soname "$1" "system/$1" || cannot "install liblmdb-dev"
  cc -x c - -o program -Lsystem -l:"$1" <<'END' || cannot "the program does not compile"
#include <lmdb.h>
#include <stdio.h>
int main(void) {
  MDB_env* env; MDB_txn* txn; MDB_dbi dbi; MDB_val row = {1, "k"};
  int code = mdb_env_create(&env) ?: mdb_env_open(env, "env", 0, 0644) ?: mdb_txn_begin(env, 0, 0, &txn) ?:
             mdb_dbi_open(txn, 0, 0, &dbi) ?: mdb_put(txn, dbi, &row, &row, 0) ?: mdb_txn_commit(txn);
  puts(code ? mdb_strerror(code) : mdb_version(0, 0, 0));
  mdb_env_close(env);
  return code != 0;
}
END
}
