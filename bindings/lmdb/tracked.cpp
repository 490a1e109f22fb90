#include "lmdb/tracked.h"

#include <csignal>

#include "lmdb/temporary.h"

namespace wharf::lmdb {
namespace {

// A fork counts as a call, so that an exit stops no thread that has these locks. And signals wait until it is over, since
// a handler's exit would wait for the C library's own locks.
alignas(InCall) thread_local std::array<std::byte, sizeof(InCall)> fork_call;
thread_local sigset_t blocked_before_fork;

void begin_fork() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS}) sigdelset(&signals, fault);
  pthread_sigmask(SIG_BLOCK, &signals, &blocked_before_fork);
  new (fork_call.data()) InCall;
}

void end_fork() {
  std::destroy_at(std::launder(reinterpret_cast<InCall*>(fork_call.data())));
  pthread_sigmask(SIG_SETMASK, &blocked_before_fork, nullptr);
}

// A child cannot open a deleted database again, so a temporary environment moves first.
void before_fork() {
  begin_fork();
  Tracked& all = tracked();
  all.mutex.lock();
  for (MDB_env* env : all.environments) {
    guarded([&] {
      if (env->is_unused && env->files->is_deleted()) move_if_temporary(*env);
    });
  }
  for (TrackedTransactions& some : all.transactions) some.mutex.lock();
  all.for_each_transaction([](MDB_txn* txn) { txn->family.mutex->lock(); });
  for (MDB_env* env : all.environments) env->handles_mutex.lock();
}

void unlock_the_rest() {
  for (MDB_env* env : tracked().environments) env->handles_mutex.unlock();
  for (TrackedTransactions& some : tracked().transactions) some.mutex.unlock();
  tracked().mutex.unlock();
  end_fork();
}

void in_parent() {
  tracked().for_each_transaction([](MDB_txn* txn) { txn->family.mutex->unlock(); });
  unlock_the_rest();
}

void in_child() {
  ++fork_depth;
  const auto stays_behind = [](MDB_txn* txn) {
    // The C library refuses the unlock, since this thread has a new id. It is for ThreadSanitizer.
    txn->family.mutex->unlock();
    std::construct_at(txn->family.mutex.get());
    if (txn->read_only) return false;
    txn->family.lent.disown();
    txn->family.returned.stop_sharing();
    return true;
  };
  for (TrackedTransactions& some : tracked().transactions) std::erase_if(some.all, stays_behind);
  unlock_the_rest();
}

}  // namespace

// Never destroyed, since a program may end a transaction at exit. The engine has registered its handlers by the first
// call, so it is still unlocked when these run.
Tracked& tracked() {
  static Tracked& all = *new Tracked;
  [[maybe_unused]] static const int fork_handlers = pthread_atfork(before_fork, in_parent, in_child);
  return all;
}

}  // namespace wharf::lmdb
