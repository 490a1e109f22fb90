#!/usr/bin/env bash
# On rows, a program on a standby commits with a busy timeout of 0.5 s, while the primary has an exclusive transaction that does not end.
# Right: it is refused within about 2 s more, as on one host. CONTROL=1 commits on the primary.
source "$(dirname "$0")/../lib.sh"
[[ -x $project/build/bin/sqlite_rows-client ]] || cannot "build sqlite_rows-client and host-pair first"
said=$(timeout 100 python3 - "$project/build/bin" <<'PY'
import os, select, subprocess, sys, wharf
def start(program, *words):
    return subprocess.Popen([f"{sys.argv[1]}/{program}", *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
def ask(process, line, seconds=30):
    process.stdin.write(line.encode() + b"\n")
    return process.stdout.readline().decode() if select.select([process.stdout], [], [], seconds)[0] else "waits"
def client(path):
    process = start("sqlite_rows-client", path, "500", "0")
    process.stdout.readline()
    assert ask(process, "write-statement old").startswith("ok")
    return process

client("standby").communicate()
relays = start("host-pair", "standby", "primary")
ask(relays, "count")
writer = client("primary" if os.environ.get("CONTROL") == "1" else "standby")
with wharf.open("primary") as db, db.begin_exclusive():
    told = ask(writer, "write-statement new", 8).split()[0]
    writer.kill()
relays.communicate()
print("it was refused" if told == "refused" else f"after 8 s it {told}")
sys.exit(0 if told == "refused" else 3)
PY
)
case $? in 0) right "$said" ;; 3) wrong "$said" ;; *) cannot "the set-up failed" ;; esac
