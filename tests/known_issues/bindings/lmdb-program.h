/* What the C programs for the drop-in share. */
#define _GNU_SOURCE
#include <errno.h>
#include <lmdb.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#define MUST(call)                                             \
  do {                                                         \
    const int code_ = (call);                                  \
    if (code_ != 0) {                                          \
      fprintf(stderr, "%s: %s\n", #call, mdb_strerror(code_)); \
      _exit(2);                                                \
    }                                                          \
  } while (0)

static MDB_env* open_environment(const char* path, size_t map_bytes, unsigned flags) {
  MDB_env* env;
  MUST(mdb_env_create(&env));
  MUST(mdb_env_set_maxdbs(env, 8));
  if (map_bytes != 0) MUST(mdb_env_set_mapsize(env, map_bytes));
  MUST(mdb_env_open(env, path, flags, 0644));
  return env;
}

static MDB_dbi unnamed(MDB_txn* txn) {
  MDB_dbi dbi;
  MUST(mdb_dbi_open(txn, NULL, 0, &dbi));
  return dbi;
}

static int is_control(void) {
  return getenv("CONTROL") != NULL && strcmp(getenv("CONTROL"), "1") == 0;
}
