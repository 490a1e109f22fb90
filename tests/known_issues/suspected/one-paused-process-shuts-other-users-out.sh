#!/usr/bin/env bash
# One process has 100 small databases open, and is paused. Its user opens each of them a dozen times, under the usual limit of 1,024 descriptors.
# Another user then opens a different database, which a running process of the first user has open. Right: that open succeeds.
# CONTROL=1 does not pause the process.
source "$(dirname "$0")/../lib.sh"
source "$here/trial.bash"
((EUID == 0)) || cannot "this needs root, to act as other users"
{ "$wharf" put db t k v && chmod 777 . && chmod 666 db && ulimit -Sn 1024; } || cannot "the set-up failed"
trial <<'PY'
user = 62000 + os.getpid() % 3000
running = program('db = wharf.open("db"); print("open"); time.sleep(80)', user=user)
paused = program('dbs = [wharf.open(f"db{n}", index_buckets=1024, segment_bytes=1 << 18) for n in range(100)]; print("open"); time.sleep(80)', user=user)
running.stdout.readline() and paused.stdout.readline() or cannot("the databases did not open")
if not CONTROL: paused.send_signal(signal.SIGSTOP)
if program('for n in range(1200): wharf.open(f"db{n % 100}").close()', user=user).wait(): cannot("the user's own opens failed")
said = program('''
try: print(wharf.open("db", timeout=3) and "opened")
except wharf.Error as error: print(type(error).__name__, error)''', user=user + 1).stdout.readline().strip()
paused.kill(), running.kill(), paused.wait(), running.wait()
(right if said == "opened" else wrong)(f"the other user's open gave: {said}")
PY
