#!/usr/bin/env bash
# A report reads a SQLite database on a standby, in BEGIN, SELECT, COMMIT.
# Right ("a query never fails for want of a turn"; standbys.md: any number of processes can read a standby): it gets its row.
# CONTROL=1 leaves out BEGIN and COMMIT. HOW=temp fills a temporary table in their place.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >story.py <<'PY'
import os, sqlite3, sys
from quorum import *
os.mkdir("a"), os.mkdir("b")
sqlite3.connect("a/app.db").executescript("create table t(n); insert into t values(1)")
command("cluster", "init", "a/app.db", "--lagging", "--key-out", "key").check_returncode()
hosts = {host: address() for host in "ab"}
for host, at in hosts.items():
    start(f"{host}.log", wharf + "-relay", f"{host}/app.db", "--key", "key", "--listen", at, "--join", ",".join(hosts.values()))
until(lambda: "following" in command("cluster", "status", "a/app.db").stdout and os.path.exists("b/app.db"))
report = sqlite3.connect("b/app.db", isolation_level=None)
try:
    if os.environ.get("CONTROL") != "1":
        report.execute("create temp table mine as select * from t" if os.environ.get("HOW") == "temp" else "begin")
    print("the report read", report.execute("select n from t").fetchall())
    report.commit()
except sqlite3.Error as error:
    print(f'the report, which writes nothing to the standby, got "{error}"')
    sys.exit(3)
PY
said=$(PYTHONPATH=$here on_wharf python3 story.py "$wharf" 2>errors)
case $? in
  0) right "$said" ;;
  3) wrong "$said" ;;
  *) cannot "the set-up failed: $(tail -1 errors)" ;;
esac
