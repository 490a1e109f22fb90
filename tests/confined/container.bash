# shellcheck shell=bash
# Starts containers as a rootless runtime would. Source it with $build set, in a mount namespace of the script's own.
#
# Each has its own user, mount, PID, network and IPC namespaces, a read-only root, no capability, a filter that kills for
# privileged calls, and a share in one memory limit. It sees the volume /data, and the FUSE mount /cloud.

skip() { echo "skipped: $*" && exit 77; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
expect() { [[ $2 == *"$1"* ]] || fail "expected '$1', but got '$2'"; }

first_id=200000 # of the host's, which is the containers' root
memory_mib=128

make_memory_group() {
  local own limit=memory.max
  group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)
  if own=$(grep :memory: /proc/self/cgroup); then group=/sys/fs/cgroup/memory${own##*:} limit=memory.limit_in_bytes; fi
  group+=/wharf-test-$$
  { mkdir "$group" && echo "${memory_mib}M" >"$group/$limit"; } 2>/dev/null || skip "no memory limit can be set here"
}

clean_up() {
  # shellcheck disable=SC2046
  kill -9 $(jobs -p) $(cat "$group/cgroup.procs") 2>/dev/null || true
  wait
  cd /
  for _ in {1..100}; do
    if [[ ! -d $group ]] || rmdir "$group"; then break; fi
    sleep 0.1
  done
  umount --lazy "$work/cloud" || true
  rm -rf --one-file-system "$work"
} 2>/dev/null

# in_user_namespace COMMAND...: as the root of a new one. Only a process outside it may write its maps.
in_user_namespace() {
  exec /usr/bin/python3 -c '
import ctypes, os, sys
CLONE_NEWUSER = 0x10000000
ready, tell = os.pipe()
if os.fork() == 0:
    os.read(ready, 1)
    for kind in "uid", "gid":
        with open(f"/proc/{os.getppid()}/{kind}_map", "w") as ids: ids.write(f"0 {sys.argv[1]} 65536")
    os._exit(0)
refused = ctypes.CDLL(None).unshare(CLONE_NEWUSER)
os.write(tell, b".")
if os.wait()[1] or refused: sys.exit("no user namespace")
os.setgroups([]); os.setgid(0); os.setuid(0)
os.execv(sys.argv[2], sys.argv[2:])' $first_id "$@"
}

# contained USER COMMAND...: the user is a number, and is also in group 50. With volume=ro, /data is read-only.
contained() (
  echo $BASHPID >"$group/cgroup.procs"
  ulimit -c 0
  in_user_namespace "$(command -v bwrap)" --unshare-pid --unshare-net --unshare-ipc --unshare-uts --die-with-parent \
    --ro-bind /usr /usr --symlink usr/bin /bin --symlink usr/lib /lib --symlink usr/lib64 /lib64 --ro-bind /sys /sys \
    --proc /proc --dev /dev --ro-bind "$work/wharf" /wharf "--${volume:+$volume-}bind" "$work/data" /data \
    --bind "$work/cloud" /cloud --dir /tmp --remount-ro / --chdir /data --clearenv \
    --setenv PATH /wharf/bin:/usr/bin --setenv PYTHONPATH /wharf/python --setenv LD_LIBRARY_PATH /wharf/lmdb:/wharf/lib \
    setpriv --reuid "$1" --regid "$1" --groups 50 --inh-caps=-all with-call-filter "${@:2}"
)

set_up() {
  ((EUID == 0)) || skip "this needs root"
  for program in bwrap bindfs setpriv; do command -v $program >/dev/null || skip "$program is not installed"; done
  [[ -d $build/python && -d $build/lmdb ]] || skip "the Python package or the drop-in was not built"
  /usr/bin/python3 -c 'import lmdb' 2>/dev/null || skip "python3-lmdb is not installed"
  # On a disk, or the files would count against the memory limit.
  work=$(mktemp -d /var/tmp/wharf-confined-XXXXXX) group=/nonexistent
  trap clean_up EXIT
  chmod 755 "$work"
  cd "$work" || exit
  mkdir -p data cloud bucket wharf/{bin,lib}
  cp "$build"/bin/{wharf,with-call-filter} wharf/bin
  cp -rL "$build/python" wharf
  cp -a "$build/lmdb" wharf
  cp -a "$build"/lib/libwharf.so* wharf/lib
  chmod -R a+rX wharf
  chown $first_id:$((first_id + 50)) data bucket
  chmod 777 data bucket
  make_memory_group
  bindfs -f --xattr-none --chown-deny --chgrp-deny bucket cloud 2>/dev/null &
  until mountpoint -q cloud; do
    kill -0 $! 2>/dev/null || skip "FUSE cannot be mounted here"
    sleep 0.02
  done
  said=$(contained 1000 true 2>&1) || skip "no container starts here: $said"
}

# serve NAME USER [read_only=True]: a program that keeps db open in its own container. `ask NAME CODE` has it evaluate that.
serve() {
  mkfifo "$1.in" "$1.out"
  contained "$2" python3 -uc "
import os, sys, wharf
db = wharf.open('db', timeout=60, ${3:-})
t = db.table('t')
def put(key, value): db.update(lambda txn: txn.put(t, key, value))
def get(key): return db.snapshot().get(t, key)
for line in sys.stdin: print(eval(line))" <>"$1.in" >"$1.out" &
  exec {answers}<"$1.out"
  echo "$answers" >"$1.descriptor"
  expect ready "$(ask "$1" '"ready"')"
}

ask() {
  local answer=
  echo "$2" 1<>"$1.in"
  read -r -u "$(<"$1.descriptor")" answer || answer="it has ended"
  echo "$answer"
}
