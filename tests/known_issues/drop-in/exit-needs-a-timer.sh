#!/usr/bin/env bash
# An LMDB daemon takes its signals by sigwait, so has them blocked, and returns from main with its environment open. Its filter kills for
# timer_create, as an allow-list that was made for 0.7.0 does.
# Right (as in 0.7.0): it exits with 0 and leaves no log. CONTROL=1 blocks no signal.
source "$(dirname "$0")/../lib.sh"
cat >p.c <<'C'
#include <lmdb.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
int main() {
  struct sock_filter f[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_timer_create, 0, 1),
                            BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, 2, &(struct sock_fprog){4, f})) return 77;
  sigset_t s; sigemptyset(&s); sigaddset(&s, SIGTERM);
  if (!getenv("CONTROL")) sigprocmask(SIG_BLOCK, &s, 0);
  MDB_env* e; MDB_txn* t; MDB_dbi d; MDB_val v = {1, "k"};
  return mdb_env_create(&e) || mdb_env_open(e, "db", 0, 0644) || mdb_txn_begin(e, 0, 0, &t) || mdb_dbi_open(t, 0, 0, &d) ||
         mdb_put(t, d, &v, &v, 0) || mdb_txn_commit(t);
}
C
cc p.c -llmdb -o p && mkdir db || cannot "install liblmdb-dev"; ulimit -c 0
LD_LIBRARY_PATH=$drop_in ./p; code=$?
((code == 0)) || wrong "it exits with $code"
right "it exits with 0"
