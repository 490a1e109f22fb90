#!/usr/bin/env bash
# A machine is rolled back with its memory. Here its one program is paused, and its files and shared memory are put back under it.
# It gives no sign of that: the clock is not set, and there is no new VM generation and no link to lose.
# Right: the ticket of a commit from the undone time is not confirmed. CONTROL=1 puts back only the disk.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
with_hosts <<'END'
from hosts import *
from pathlib import Path
import wharf

def commit(key):
    with wharf.open("db") as db:
        _, ticket = db.update_deferred(lambda txn: txn.put(txn.create_table("t"), key, b"v"))
        db.wait(ticket)
        return ticket

program = start([sys.executable, "-c", """
import os, signal, wharf
db = wharf.open("db")
db.table("t")
os.kill(os.getpid(), signal.SIGSTOP)
"""], "program.log")
os.waitpid(program.pid, os.WUNTRACED)
memory = [each for each in Path(f"/proc/{program.pid}/fd").iterdir() if "memfd:" in os.readlink(each)]
if not memory:
    cannot("the program has no descriptor of its shared memory")
image = {path: path.read_bytes() for path in [*Path().glob("db*"), *([] if CONTROL else memory)]}
undone = commit(b"undone")
if CONTROL:
    program.kill()
    program.wait()
for path, contents in image.items():
    with open(path, "r+b") as file:
        file.write(contents)
        file.truncate()
commit(b"other")
with wharf.open("db") as db:
    if db.snapshot().get(db.table("t"), b"undone"):
        cannot("the commit was not undone")
    try:
        db.wait(undone)
    except wharf.OutcomeUnknownError as error:
        right(str(error))
    wrong("the ticket of a commit that is gone was confirmed")
END
