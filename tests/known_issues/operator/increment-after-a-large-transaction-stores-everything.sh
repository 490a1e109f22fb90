#!/usr/bin/env bash
# A full backup is taken while a transaction of 4 MB, to 40 tables, is being written. Right: the next increment leaves out a table
# of 60 MB that has not changed. The writer is paused only to make the two overlap. With CONTROL=1 it commits before the backup.
source "$(dirname "$0")/../lib.sh"
source "$support/growth/trial.bash"

trial <<'PYTHON'
def command(*words):
    subprocess.run([os.environ["WHARF"], *words], check=True, stdout=subprocess.DEVNULL)

db = open_db()
fill(db, "ships", 200_000, b"." * 300)
tables = [db.table(f"berth {n}") for n in range(40)]
db.checkpoint()
start = db.stats()["commits"]
if (writer := os.fork()) == 0:
    db.update(lambda txn: [txn.put(table, key(n), b"." * 100) for table in tables for n in range(1000)])
    os._exit(0)
def has_ended():
    return os.waitid(os.P_PID, writer, os.WEXITED | os.WNOWAIT | os.WNOHANG)
while not has_ended() and (os.environ.get("CONTROL") == "1" or db.stats()["commits"] < start + 12):
    pass
os.kill(writer, signal.SIGSTOP)
with db.snapshot() as snapshot:
    overlaps = snapshot.get(tables[0], key(0)) is None
command("backup", "db/data", "monday.bak")
os.kill(writer, signal.SIGCONT)
control(os.waitpid(writer, 0)[1] == 0, "the writer commits")
if not overlaps and os.environ.get("CONTROL") != "1":
    cannot("the writer was too quick")
command("backup", "db/data", "tuesday.bak", "--since", "monday.bak")
full, increment = (os.stat(name).st_size / 1e6 for name in ("monday.bak", "tuesday.bak"))
verdict(increment < full / 4, f"the increment has {increment:.0f} MB, and the full backup {full:.0f}")
PYTHON
