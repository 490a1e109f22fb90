#!/usr/bin/env bash
# An LMDB program in a container of 128 MB reads one value of 200 MB, as it does on LMDB. The disk has room.
# Right: only the first 32 MiB of copies are in memory, so the read works, or else it fails with a cause.
# CONTROL=1 stores the same bytes as 200 values.
source "$(dirname "$0")/../lib.sh"
source "$support/mounts.bash"
source "$here/lmdb.bash"
[[ $(stat -f -c %T .) != tmpfs ]] || cannot "set SCRATCH to a folder on a disk"
cat >program.c <<'C'
#include "lmdb-program.h"
int main(int argc, char** argv) {
  const int fills = strcmp(argv[1], "fill") == 0, rows = is_control() ? 200 : 1;
  MDB_env* env = open_environment(argv[2], 1 << 30, fills ? 0 : MDB_RDONLY);
  MDB_txn* txn;
  size_t sum = 0, bytes = (200 << 20) / rows;
  MUST(mdb_txn_begin(env, NULL, fills ? 0 : MDB_RDONLY, &txn));
  for (int number = 0; number < rows; ++number) {
    MDB_val key = {sizeof number, &number}, value = {bytes, fills ? memset(malloc(bytes), 1, bytes) : NULL};
    MUST(fills ? mdb_put(txn, unnamed(txn), &key, &value, 0) : mdb_get(txn, unnamed(txn), &key, &value));
    for (size_t at = 0; at < value.mv_size; ++at) sum += ((char*)value.mv_data)[at];
  }
  MUST(mdb_txn_commit(txn));
  mdb_env_close(env);
  return sum != 200 << 20;
}
C
build_program
mkdir real wharf
./program fill real && on_drop_in ./program fill wharf || cannot "the program failed"
for file in {real,wharf}/data.mdb; do dd if=$file iflag=nocache count=0 status=none; done
memory_limit 128
limited ./program read real || cannot "it fails on the real LMDB"
said=$(on_drop_in limited ./program read wharf 2>&1)
case $? in
  0) right "all 200 MB were read" ;;
  2) right "refused: $said" ;;
  *) wrong "the reader ended with status $?, and on LMDB it read the value" ;;
esac
