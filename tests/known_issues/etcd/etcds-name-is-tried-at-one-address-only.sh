#!/usr/bin/env bash
# One name stands for the three members of an etcd, as a headless service's does. The member that the relays reach freezes, and the other two go on.
# Then the primary's relay is killed.
# Right (a few seconds more if a member of etcd fails too): a primary is elected.
# CONTROL=1 gives the three addresses as three URLs.
if [[ -z ${HAS_OWN_MOUNTS:-} ]] && unshare --mount true 2>/dev/null; then HAS_OWN_MOUNTS=1 exec unshare --mount "$0"; fi
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
[[ ${HAS_OWN_MOUNTS:-} ]] || cannot "it needs a mount namespace"
printf '127.0.0.1 localhost\n127.0.0.2 etcd.test\n127.0.0.3 etcd.test\n127.0.0.4 etcd.test\n' >names
mount --bind names /etc/hosts || cannot "no names of its own"
with_hosts <<'END'
from etcds import *
from hosts import *
port = free_port()
numbers = [each[4][0] for each in socket.getaddrinfo("etcd.test", port, socket.AF_INET, socket.SOCK_STREAM)]
if len(numbers) != 3:
    cannot("the name does not give three addresses")
members = started([Member(f"e{index}", host=number, port=port) for index, number in enumerate(numbers)])
a, b, c = everyone = hosts("abc")
set_up_quorum(everyone, ",".join(member.url for member in members) if CONTROL else f"http://etcd.test:{port}")
members[0].process.send_signal(signal.SIGSTOP)
await_(lambda: all(member.ctl("put", "trial", "x")[0] == 0 for member in members[1:]), "the other two members take writes")
primary_of(everyone).kill()
if not commits(everyone, 30):
    wrong(f"two members of etcd take writes, but nobody is elected in 30 s: {problems_of(c)}")
right("another host was elected")
END
