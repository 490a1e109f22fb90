#include "common/at_exit.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <string_view>
#include <thread>
#include <utility>

#include "common/allocator_probe.h"
#include "common/shards.h"

extern "C" int register_at_fork(void (*before)(), void (*in_parent)(), void (*in_child)(),
                                void* library) __asm__("__register_atfork");

// For this library and its engine only, which are never unloaded. The usual one drops the handlers as the library's
// destructors run, so a fork that was under way would never unlock what the close needs.
extern "C" int pthread_atfork(void (*prepare)(), void (*parent)(), void (*child)()) noexcept {
  return register_at_fork(prepare, parent, child, nullptr);
}

namespace wharf {
namespace {

using namespace std::chrono_literals;

ShardCounts callers;  // threads that are inside a call
thread_local uint32_t call_depth = 0;

std::atomic<size_t> open_databases;
std::atomic<int> waits_for_disk;
std::atomic<bool> is_exiting;
bool was_forked_amid_call = false;
pid_t owning_process = getpid();  // not a child of vfork or _Fork, which ran no fork handler

void forget_other_threads_calls() {
  if (call_depth != 0) --callers[own_shard()];
  for (ShardCount& count : callers) was_forked_amid_call |= count.exchange(0) != 0;
  callers[own_shard()].store(call_depth != 0 ? 1 : 0);
  waits_for_disk = 0;
  is_exiting = false;
  owning_process = getpid();
}

[[maybe_unused]] const int fork_handler = pthread_atfork(nullptr, nullptr, forget_other_threads_calls);

// The stream itself may allocate, or be locked. Its number is -1 once it is closed.
void warn(std::string_view line) {
  static std::atomic<bool> has_warned;
  if (has_warned.exchange(true)) return;
  [[maybe_unused]] const ssize_t written =
      TEMP_FAILURE_RETRY(write(fileno_unlocked(stderr), line.data(), line.size()));
}

bool try_stop_other_threads() {
  is_exiting = true;
  constexpr int naps_max = 1000, naps_for_disk_max = 30'000;
  for (int naps = 0, for_disk = 0; naps < naps_max && for_disk < naps_for_disk_max;
       ++(waits_for_disk > 0 ? for_disk : naps)) {
    if (std::ranges::all_of(callers, [](const ShardCount& count) { return count == 0; })) return true;
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

void close_databases(int /*status*/, void* /*argument*/) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  if (getpid() != owning_process || open_databases == 0 || !may_close()) return;
  if (is_short_of_stack())
    return warn(
        "wharf: exit was called on a small signal stack, so commits stay in the log until the next open\n");
  if (!can_allocate()) {
    return warn(
        "wharf: exit may have been called inside malloc, so commits stay in the log until the next open\n");
  }
  ++call_depth;  // so that this thread is never stopped
  if (!try_stop_other_threads())
    return warn(
        "wharf: a thread was still in a call at exit, so commits stay in the log until the next open\n");
  close_at_exit();
}

// A handler that is registered while the libraries' destructors run comes after them all.
[[gnu::destructor]] void close_databases_last() {
  on_exit(close_databases, nullptr);
}

}  // namespace

std::chrono::nanoseconds time_before_exit() {
  return is_exiting ? 0ms : 50ms;
}

bool may_have_inherited_half_a_call() {
  return was_forked_amid_call;
}

bool may_close() {
  if (call_depth != 0)
    warn("wharf: the program is ending from inside a call, so commits stay in the log until the next open\n");
  return call_depth == 0;
}

CountedAsOpen::CountedAsOpen() noexcept {
  ++open_databases;
}

CountedAsOpen::~CountedAsOpen() {
  --open_databases;
}

WaitingForDisk::WaitingForDisk() noexcept {
  ++waits_for_disk;
}

WaitingForDisk::~WaitingForDisk() {
  --waits_for_disk;
}

OutsideCalls::OutsideCalls() noexcept : depth_(std::exchange(call_depth, 0)) {}

OutsideCalls::~OutsideCalls() {
  call_depth = depth_;
}

// In a shared library each mention of a thread's variable is a call, so they are looked up once.
InCall::InCall() noexcept : depth_(call_depth) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
  if (depth_++ != 0) return;
  callers_ = &callers[own_shard()];
  ++*callers_;
  if (!is_exiting) return;
  --*callers_;
  for (;;) pause();
}

InCall::~InCall() {
  if (depth_ == 1) --*callers_;
  while (depth_ == 1 && is_exiting) pause();
  --depth_;
  pthread_setcancelstate(cancel_state_, nullptr);
}

}  // namespace wharf
