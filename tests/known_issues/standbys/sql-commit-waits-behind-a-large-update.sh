#!/usr/bin/env bash
# The primary has two exclusive transactions, of 1 s and 12 s. A standby sends an update of 200 KB during the first, and a SQL commit
# during the second. Right: that commit heeds its busy timeout of 1 s. With CONTROL=1 the update is small. About every other trial shows it.
source "$(dirname "$0")/../lib.sh"
source "$support/hosts.bash"
export ROWS=$project/build/sqlite/rows
with_hosts <<'END'
from hosts import *
import wharf
SQL = """
import sqlite3, sys, time
c = sqlite3.connect(sys.argv[1], isolation_level=None, timeout=1)
c.execute("create table if not exists a(id integer primary key, n)")
c.execute("begin")
c.execute("insert or replace into a values(1, random())")
c.execute("select n from a where id = 1").fetchall()
print(flush=True)
input()
began = time.time()
try:
    c.execute("commit")
except sqlite3.OperationalError:
    pass
print(time.time() - began)
"""
UPDATE = f"""
import os, sys, wharf
db = wharf.open(sys.argv[1], timeout=30)
table = db.table("t")
print(flush=True)
input()
db.update(lambda txn: txn.put(table, b"big", os.urandom({200 if CONTROL else 200_000})))
"""
def ready(python, text, host):
    program = subprocess.Popen([python, "-c", text, host.db], env={**os.environ, "LD_LIBRARY_PATH": os.environ["ROWS"]},
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not program.stdout.readline():
        cannot("a program did not start")
    return program
def hold(seconds):
    def body():
        txn = db.begin_exclusive()
        time.sleep(seconds)
        txn.rollback()
    holder = threading.Thread(target=body)
    holder.start()
    time.sleep(0.2)
    return holder
a, b, c = everyone = hosts("abc")
ready("/usr/bin/python3", SQL, a).communicate("\n")
set_up(everyone, "--failover-after", 3, etcd=Etcd())
must("cluster", "allow-writes", a.db)
time.sleep(2)
db = wharf.open(a.db, timeout=60)
for _ in range(8):
    sql, neighbour = ready("/usr/bin/python3", SQL, b), ready(sys.executable, UPDATE, b)
    hold(1)
    second = hold(12)
    print(file=neighbour.stdin, flush=True)
    time.sleep(2)
    took = float(sql.communicate("\n")[0])
    neighbour.communicate()
    second.join()
    if took > 5:
        wrong(f"a busy timeout of 1 s lasted {took:.1f} s")
right("the busy timeout held in 8 trials")
END
