#!/usr/bin/env bash
# 48 transactions that only read wait for a turn. They get no processor for a moment, as on an overloaded machine, so
# the line skips them. A pause stands in for that load. Once they run again, a writer asks for a turn.
# Right: it waits behind at most six of them, in each of ten rounds. CONTROL=1 leaves out the pause.
source "$(dirname "$0")/../lib.sh"
source "$here/sqlite.bash"
cat >rounds.py <<'END'
import mmap, os, signal, sqlite3, sys, threading, time
CROWD, QUERY = 48, "select n from t"
def connect(path): return sqlite3.connect(path, timeout=60, isolation_level=None, check_same_thread=False)
def be_readers(path, served, ready):
    def read(place, connection):
        connection.execute("begin")
        connection.execute(QUERY).fetchall()
        served[place] = 1
    connect(path).executescript(f"begin; {QUERY}; update t set n = 1; commit")  # so that query takes a turn
    readers = [connect(path) for _ in range(CROWD)]
    for each in readers: each.execute("select 1 from t").fetchall()
    for each in enumerate(readers): threading.Thread(target=read, args=each).start()
    os.write(ready, b"!")
    time.sleep(60)
def readers_ahead(path):
    writer = connect(path)
    writer.executescript("create table t(n); insert into t values(0)")
    writer.close()
    served, (is_ready, ready) = mmap.mmap(-1, CROWD), os.pipe()
    readers = os.fork()
    if readers == 0:
        try: be_readers(path, served, ready)
        finally: os._exit(1)
    try:
        os.close(ready)
        assert os.read(is_ready, 1), "the readers did not start"
        writer = connect(path)
        time.sleep(0.5)
        if os.environ.get("CONTROL") != "1": os.kill(readers, signal.SIGSTOP)
        writer.executescript(f"begin; {QUERY}; rollback")  # this one stays in the line, and so moves it on
        os.kill(readers, signal.SIGCONT)
        time.sleep(0.5)
        before = sum(served[:])
        writer.execute("begin immediate")
        return sum(served[:]) - before
    finally:
        writer.close()
        os.kill(readers, signal.SIGKILL)
        os.waitpid(readers, 0)
for number in range(10):
    ahead = readers_ahead(f"{number}.db")
    if ahead > 6: print(f"in round {number + 1} the writer waited behind {ahead} readers"), sys.exit(3)
print("the writer never waited behind more than 6 readers")
END
judge python3 rounds.py
