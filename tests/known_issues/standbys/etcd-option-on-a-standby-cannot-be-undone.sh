#!/usr/bin/env bash
# Without etcd. A standby's relay, and not the primary's, is restarted with --etcd by mistake. It finds no cluster there, and is restarted without it.
# Right: the refusal has changed nothing, so it follows again and answers reads. CONTROL=1 leaves out the option.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
etcd = Etcd()
a, b = everyone = hosts("ab")
set_up(everyone)
b.stop()
b.start(*([] if CONTROL else ["--etcd", etcd.url]))
time.sleep(3)
b.stop()
b.start()
must("put", a.db, "t", "k", "second")
if not comes_true(lambda: b.has("k", "second"), 10):
    wrong(f"b no longer follows, a read there exits with {command('get', b.db, 't', 'k', '--timeout', 1)[0]}, and it says {b.status()['problems'][:2]}")
right("b follows again")
END
