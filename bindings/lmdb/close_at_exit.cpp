#include <cstdio>

#include "common/at_exit.h"
#include "lmdb/tracked.h"

// It frees none of the memory that rows were returned in, since other threads may still be reading that.
void wharf::close_at_exit() {
  // It needs no mutex now, and a thread that was about to fork may have been stopped with that.
  lmdb::tracked().for_each_transaction([](MDB_txn* txn) {
    txn->family.abandoned_because = "the program is exiting";
    txn->family.reader = nullptr;
    txn->family.snapshot.reset();
    txn->family.transaction.reset();
  });
  for (MDB_env* env : lmdb::tracked().environments) {
    try {
      env->database = nullptr;
      if (!env->files->is_deleted()) env->named_database->close();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "wharf: %s\n", error.what());
    }
  }
}
