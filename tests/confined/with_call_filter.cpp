// Runs a command under a filter that kills it for the calls which a hardened service may not make. They are those of
// systemd's groups @privileged, @resources, @debug and @mount that a program could make with no capability.
// With FORBID_SOCKETS in the environment, it also kills for making a socket.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "platform/call_filter.h"

int main(int /*count*/, char** arguments) {
  std::vector<uint32_t> forbidden{SYS_fchown,
                                  SYS_fchownat,
                                  SYS_setfsuid,
                                  SYS_setresuid,
                                  SYS_setuid,
                                  SYS_setgroups,
                                  SYS_capset,
                                  SYS_chroot,
                                  SYS_quotactl,
                                  SYS_bpf,
                                  SYS_ioprio_set,
                                  SYS_mbind,
                                  SYS_migrate_pages,
                                  SYS_move_pages,
                                  SYS_sched_setaffinity,
                                  SYS_sched_setattr,
                                  SYS_sched_setparam,
                                  SYS_sched_setscheduler,
                                  SYS_set_mempolicy,
                                  SYS_setpriority,
                                  SYS_setrlimit,
                                  SYS_perf_event_open,
                                  SYS_pidfd_getfd,
                                  SYS_ptrace,
                                  SYS_mount,
                                  SYS_umount2,
                                  SYS_setns};
  if (std::getenv("FORBID_SOCKETS") != nullptr) forbidden.push_back(SYS_socket);
  if (wharf::test::filter_calls(forbidden, SECCOMP_RET_KILL_PROCESS)) execvp(arguments[1], arguments + 1);
  std::perror(arguments[1]);
  return 126;
}
