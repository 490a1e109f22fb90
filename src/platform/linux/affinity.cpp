#include "platform/linux/affinity.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/process.h"

namespace wharf::platform {
namespace {

constexpr int niceness_step = 5;  // a third of the weight

constexpr int precedent_niceness = -15;              // 28 times the weight
constexpr uint64_t short_slice = 100 * microsecond;  // the least. Linux before 6.12 ignores it

// The kernel's sched_attr, which older headers lack.
struct Scheduling {
  uint32_t size = sizeof(Scheduling), policy = SCHED_OTHER;
  uint64_t flags = 1;  // SCHED_FLAG_RESET_ON_FORK, which takes a privilege to clear
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice = 0, deadline = 0, period = 0;

  bool apply() const { return syscall(SYS_sched_setattr, 0, this, 0) == 0; }
};

thread_local bool has_asked = false;             // for precedence
thread_local std::optional<int> usual_niceness;  // while it has that
thread_local bool may_bind = false;
thread_local int bound_to = no_core;
thread_local cpu_set_t unbound_cores;

cpu_set_t only(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  return cores;
}

const std::optional<cpu_set_t> first_cores = allowed_cores();

// If an administrator has chosen another policy, that stands.
bool may_be_rescheduled() {
  return !has_call_filter() && (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER;
}

bool is_real_time() {
  const int policy = sched_getscheduler(0) & ~SCHED_RESET_ON_FORK;
  return policy == SCHED_FIFO || policy == SCHED_RR;
}

}  // namespace

// If an administrator has moved a bound thread, that stands.
std::optional<cpu_set_t> allowed_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return std::nullopt;
  if (bound_to == no_core) return cores;
  const cpu_set_t bound = only(bound_to);
  return CPU_EQUAL(&cores, &bound) ? unbound_cores : cores;
}

void allow_binding() {
  may_bind = true;
}

int count_allowed_cores() {
  const std::optional<cpu_set_t> cores = allowed_cores();
  return cores ? CPU_COUNT(&*cores) : CPU_SETSIZE;  // the call fails on a machine with more
}

std::optional<cpu_set_t> cores_away_from_real_time() {
  cpu_set_t cores;
  if (!first_cores || has_call_filter() || !is_real_time() || sched_getaffinity(0, sizeof cores, &cores) != 0)
    return std::nullopt;
  CPU_AND(&cores, &cores, &*first_cores);
  CPU_XOR(&cores, &cores, &*first_cores);
  return CPU_COUNT(&cores) != 0 ? std::optional(cores) : std::nullopt;
}

// A yield would let only its equals run.
void nap_if_real_time() {
  if (is_real_time()) sleep_for(20 * microsecond);
}

bool has_call_filter() {
  return prctl(PR_GET_SECCOMP) != 0;
}

bool bind_to_core(int core) noexcept {
  if (!may_bind || core < 0 || core >= CPU_SETSIZE) return false;
  if (core == bound_to) return true;
  const std::optional<cpu_set_t> allowed = allowed_cores();
  if (!allowed || !CPU_ISSET(core, &*allowed) || has_call_filter()) return false;
  const cpu_set_t wanted = only(core);
  if (sched_setaffinity(0, sizeof wanted, &wanted) != 0) return false;
  unbound_cores = *allowed;
  bound_to = core;
  return true;
}

void unbind() noexcept {
  if (bound_to == no_core) return;
  if (const std::optional<cpu_set_t> allowed = allowed_cores(); allowed && !has_call_filter())
    sched_setaffinity(0, sizeof *allowed, &*allowed);
  bound_to = no_core;
}

bool take_precedence() noexcept {
  if (!may_bind) return false;
  if (std::exchange(has_asked, true)) return usual_niceness.has_value();
  if (!may_be_rescheduled()) return false;
  const int own = getpriority(PRIO_PROCESS, gettid());
  rlimit limit{};
  getrlimit(RLIMIT_NICE, &limit);
  const int by_limit = 20 - static_cast<int>(std::min<rlim_t>(limit.rlim_cur, 20 - precedent_niceness));
  const auto take = [&](int niceness) {
    return niceness < own && Scheduling{.niceness = niceness, .slice = short_slice}.apply();
  };
  if (own <= 0 && (take(precedent_niceness) || take(by_limit))) usual_niceness = own;
  return usual_niceness.has_value();
}

void drop_precedence() noexcept {
  has_asked = false;
  if (const std::optional<int> usual = std::exchange(usual_niceness, std::nullopt);
      usual && may_be_rescheduled())
    Scheduling{.niceness = *usual}.apply();
}

void lower_priority() noexcept {
  thread_local bool is_lowered = false;
  if (!may_bind || std::exchange(is_lowered, true) || has_call_filter()) return;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness_step);
}

}  // namespace wharf::platform
