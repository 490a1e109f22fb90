#include "lmdb/abandoned.h"

#include "lmdb/tracked.h"

namespace wharf::lmdb {
namespace {

void abandon(MDB_txn& txn, const char* cause) {
  txn.family.abandoned_because = cause;
  txn.stop_reading();
  if (txn.family.transaction) txn.family.transaction->rollback();
}

void end_writers_of_this_thread() {
  TrackedTransactions& own = tracked().transactions[own_shard()];
  const std::lock_guard lock(own.mutex);
  for (MDB_txn* txn : own.all) {
    Family& family = txn->family;
    if (txn->read_only || (txn->env.flags & MDB_NOLOCK) != 0 || family.began_on != pthread_self()) continue;
    family.began_on.reset();  // a later thread may get the same id
    const auto is_ours = [&] { return family.last_user == pthread_self(); };
    if (!is_ours()) continue;
    const std::lock_guard own_lock(*family.mutex);
    if (is_ours()) abandon(*txn, "the thread that began it has ended; abort it");
  }
}

// It acts in the second round of destructors, since one of the program's own may yet commit.
void watch_this_thread() {
  static char first_round, second_round;
  static const pthread_key_t key = [] {
    pthread_key_t created = 0;
    const int code = pthread_key_create(&created, [](void* round) {
      if (round == &first_round && pthread_setspecific(key, &second_round) == 0) return;
      guarded(end_writers_of_this_thread);
    });
    if (code != 0) refuse(code, "cannot watch for the end of this thread");
    return created;
  }();
  pthread_setspecific(key, &first_round);
}

}  // namespace

void track(MDB_env& env) {
  const std::lock_guard lock(tracked().mutex);
  tracked().environments.insert(&env);
  env.counted.emplace();
}

void track(MDB_txn& txn) {
  if (!txn.read_only) watch_this_thread();
  TrackedTransactions& own = tracked().transactions[own_shard()];
  const std::lock_guard lock(own.mutex);
  own.all.insert(&txn);
  txn.family.tracked_in = &own;
}

void untrack(MDB_txn& txn) noexcept {
  TrackedTransactions& some = *txn.family.tracked_in;
  const std::lock_guard lock(some.mutex);
  some.all.erase(&txn);
}

void untrack(MDB_env& env) {
  const std::lock_guard lock(tracked().mutex);
  tracked().environments.erase(&env);
  const auto ends = [&](MDB_txn* txn) {
    if (&txn->env != &env) return false;
    const std::lock_guard own_lock(*txn->family.mutex);
    abandon(*txn, "its environment was closed");
    for (MDB_txn* member = txn; member != nullptr; member = member->child) member->opened_handles.clear();
    return true;
  };
  for (TrackedTransactions& some : tracked().transactions) {
    const std::lock_guard some_lock(some.mutex);
    std::erase_if(some.all, ends);
  }
}

}  // namespace wharf::lmdb
