#!/usr/bin/env bash
# Root restores over another user's database, under a filter on system calls that kills for starting a process.
# Right: the restore succeeds. CONTROL=1: the filter only refuses that call.
source "$(dirname "$0")/../lib.sh"
source "$here/common.bash"

((EUID == 0)) || cannot "this needs root"
needs cc gcc
cc -x c -o filtered -DACTION="$(triggered && echo SECCOMP_RET_KILL_PROCESS || echo 'SECCOMP_RET_ERRNO|EPERM')" - <<'C' || cannot "no filter"
#include <errno.h>
#include <linux/filter.h>
#include <linux/sched.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  struct sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
                                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 3),
                                BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
                                BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, CLONE_THREAD, 1, 0),
                                BPF_STMT(BPF_RET | BPF_K, ACTION),
                                BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0)
    execvp(words[1], words + 1);
  return 1;
}
C
ulimit -c 0
{ ./filtered true && "$wharf" put db t k v && "$wharf" backup db db.bak && chown 61101:61101 db; } &>/dev/null || cannot "the set-up failed"
said=$(./filtered "$wharf" restore db db.bak --replace 2>&1) || wrong "the restore ended with status $? $(brief "$said")"
right "the restore succeeded"
