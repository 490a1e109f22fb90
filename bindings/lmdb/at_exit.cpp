#include "lmdb/at_exit.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "lmdb/tracked.h"
#include "platform/process.h"

namespace wharf::lmdb {
namespace {

// Threads that are inside a call. There are several counts, so that readers share no cache line.
struct alignas(128) CallerCount {
  std::atomic<uint32_t> threads;
};
std::array<CallerCount, 64> callers;
std::atomic<uint32_t> counts_given;
thread_local CallerCount* own_count = nullptr;
thread_local uint32_t call_depth = 0;

std::atomic<bool> is_exiting;
pid_t owning_process = getpid();  // not a child of vfork or _Fork, which ran no fork handler

void forget_other_threads_calls() {
  for (CallerCount& count : callers) count.threads = &count == own_count && call_depth != 0 ? 1 : 0;
  is_exiting = false;
  owning_process = getpid();
}

[[maybe_unused]] const int fork_handler = pthread_atfork(nullptr, nullptr, forget_other_threads_calls);

bool try_stop_other_threads() {
  is_exiting = true;
  const platform::Nanos until = platform::now() + platform::second;
  while (std::ranges::any_of(callers, [](const CallerCount& count) { return count.threads != 0; })) {
    if (platform::now() > until) return false;
    platform::sleep_for(platform::millisecond);
  }
  return true;
}

// It frees none of the memory that rows were returned in, since other threads may still be reading that.
void close_environments(int /*status*/, void* /*argument*/) {
  const platform::Uncancellable uncancellable;
  if (call_depth != 0 || getpid() != owning_process) return;
  if (const std::lock_guard lock(tracked().mutex); tracked().environments.empty()) return;
  ++call_depth;  // so that this thread is never stopped
  if (!try_stop_other_threads()) return;
  // It needs no mutex now, and a thread that was about to fork may have been stopped with that.
  for (MDB_txn* txn : tracked().transactions) {
    txn->family.abandoned_because = "the program is exiting";
    txn->family.reader = nullptr;
    txn->family.snapshot.reset();
    txn->family.transaction.reset();
  }
  for (MDB_env* env : tracked().environments) {
    try {
      env->database = nullptr;
      if (!env->files->is_deleted()) env->named_database->close();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "wharf: %s\n", error.what());
    }
  }
}

// A handler that is registered while the libraries' destructors run comes after them all.
[[gnu::destructor]] void close_environments_last() {
  on_exit(close_environments, nullptr);
}

}  // namespace

InCall::InCall() noexcept {
  if (call_depth++ != 0) return;
  if (own_count == nullptr) own_count = &callers[counts_given++ % callers.size()];
  ++own_count->threads;
  if (!is_exiting) return;
  --own_count->threads;
  for (;;) platform::sleep_for(platform::second);
}

InCall::~InCall() {
  if (call_depth == 1) --own_count->threads;
  --call_depth;
}

}  // namespace wharf::lmdb
