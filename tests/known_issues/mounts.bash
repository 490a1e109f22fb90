# shellcheck shell=bash
# Mounts, filters and namespaces of a script's own, which are gone when it ends. Source this after lib.sh.
((EUID == 0)) || cannot "this needs root"
undo=()
tidy() {
  kill -9 $(jobs -p) 2>/dev/null
  wait 2>/dev/null
  cd /
  for ((i = ${#undo[@]} - 1; i >= 0; i--)); do eval "${undo[i]}"; done
}

# mounted FOLDER COMMAND...: runs the command with the folder as its last argument.
mounted() {
  mkdir -p "$1" && "${@:2}" "$work/$1" >/dev/null 2>&1 || cannot "$2 cannot mount here"
  undo+=("umount ${work@Q}/$1 || umount --lazy ${work@Q}/$1")
}

# memory_limit MB: defines `limited COMMAND...`, as in a container of that size.
memory_limit() {
  local own file=memory.max
  group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/wharf-fault-$$
  own=$(grep :memory: /proc/self/cgroup) && group=/sys/fs/cgroup/memory${own##*:}/wharf-fault-$$ file=memory.limit_in_bytes
  mkdir "$group" 2>/dev/null && undo+=("rmdir $group") && echo "$1M" >"$group/$file" || cannot "a memory cgroup cannot be made here"
  limited() { (echo $BASHPID >"$group/cgroup.procs" && exec "$@"); }
}

# build_filter 'RULE(call, action), ...': makes ./filtered, which runs a command under that seccomp filter.
build_filter() {
  needs cc gcc
  ulimit -c 0
  cc -x c -o filtered - <<END || cannot "the launcher does not compile"
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
#define KILL SECCOMP_RET_KILL_PROCESS
#define FAIL(error) (SECCOMP_RET_ERRNO | (error))
#define RULE(call, action) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##call, 0, 1), BPF_STMT(BPF_RET | BPF_K, action)
int main(int count, char** argv) {
  struct sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), $1, BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}) == 0)
    execvp(argv[1], argv + 1);
  return 77;
}
END
}

# contained USER COMMAND...: as that user of a rootless container, whose 65,536 ids start at the host's $first_id.
first_id=200000
contained() {
  python3 -c '
import ctypes, os, sys
first, user, *command = sys.argv[1:]
ready, tell = os.pipe()
if os.fork() == 0:
    os.read(ready, 1)
    for kind in "uid", "gid":
        with open(f"/proc/{os.getppid()}/{kind}_map", "w") as ids: ids.write(f"0 {first} 65536")
    os._exit(0)
failed = ctypes.CDLL(None).unshare(0x10000000)
os.write(tell, b".")
if os.wait()[1] or failed: sys.exit(77)
os.setgroups([]); os.setgid(int(user)); os.setuid(int(user))
os.execv(command[0], command)' $first_id "$@"
}
