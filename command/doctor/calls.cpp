// Whether this process's sandbox allows the less common system calls that Wharf makes. A filter cannot be read, and may
// kill. So a child makes each call, with arguments that have no lasting effect.
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "doctor/doctor.h"

namespace wharf::cli {
namespace {

struct Call {
  enum Use { always, for_the_door, optional };

  const char* name;
  long number;
  Use use;
  long first = -1;
  long second = 0;
};

constexpr auto calls = std::to_array<Call>({
    {"memfd_create", SYS_memfd_create, Call::always},
    {"statx", SYS_statx, Call::always},
    {"fdatasync", SYS_fdatasync, Call::always},
    {"fallocate", SYS_fallocate, Call::always},
    {"getrandom", SYS_getrandom, Call::always},
    {"uname", SYS_uname, Call::optional},
    {"io_setup", SYS_io_setup, Call::optional},
    {"socket", SYS_socket, Call::for_the_door, AF_UNIX, SOCK_STREAM},
    {"bind", SYS_bind, Call::for_the_door},
    {"connect", SYS_connect, Call::for_the_door},
    {"sendmsg", SYS_sendmsg, Call::for_the_door},
    {"recvmsg", SYS_recvmsg, Call::for_the_door},
    {"timerfd_create", SYS_timerfd_create, Call::for_the_door},
    {"epoll_create1", SYS_epoll_create1, Call::for_the_door},
});

[[noreturn]] void exit_with_whether_refused(const Call& call) {
  prctl(PR_SET_DUMPABLE, 0, 0, 0, 0);  // or each kill would leave a core
  const bool failed = syscall(call.number, call.first, call.second, 0L, 0L, 0L, 0L) < 0;
  _exit(failed && (errno == EPERM || errno == EACCES || errno == ENOSYS || errno == EAFNOSUPPORT) ? 1 : 0);
}

}  // namespace

bool check_system_calls(bool uses_socket, Findings& findings) {
  const char* const subject = "system calls";
  constexpr std::array advice = {
      "Allow that call. systemd's group @system-service has all that an open database needs.",
      "Allow that call and AF_UNIX. Or turn the socket off, if all processes are one user's and in one "
      "container: this command takes --no-socket.",
      "Allow that call. Wharf can do without it if it gives an error, but then lacks some speed or detail."};
  const size_t earlier = findings.size();
  bool survives = true;
  for (const Call& call : calls) {
    if (call.use == Call::for_the_door && !uses_socket) continue;
    const pid_t child = fork();
    if (child == 0) exit_with_whether_refused(call);
    int status = 0;
    if (child < 0 || TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) != child) {
      findings.push_back({Finding::unknown, subject,
                          fmt::format("No process could be run to try them: {}.", std::strerror(errno))});
      break;
    }
    if (status == 0) continue;
    const bool kills = WIFSIGNALED(status);
    survives &= !kills;
    findings.push_back(
        {kills || call.use == Call::always ? Finding::problem : Finding::warning, subject,
         fmt::format("This sandbox {} {}.", kills ? "kills a process for" : "refuses", call.name),
         advice[call.use]});
  }
  if (findings.size() == earlier)
    findings.push_back({Finding::fine, subject, "This command may make all that it tried."});
  return survives;
}

}  // namespace wharf::cli
