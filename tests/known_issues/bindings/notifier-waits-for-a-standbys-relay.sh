#!/usr/bin/env bash
# An asyncio service on a standby begins a wait_for_change while the standby's relay installs a copy, which takes long (here the relay is paused).
# Right: no call of a notifier waits for another process, so the loop goes on, and the wait can be cancelled after 0.2 s.
# CONTROL=1 pauses the relay when it installs nothing.
source "$(dirname "$0")/../lib.sh"
source "$here/hosts.bash"
cat >service.py <<'PY'
import asyncio, sys, time, wharf.aio

async def main():
    db = await wharf.aio.open("b/db", create=False)
    table = await db.table("orders")
    with db.snapshot() as snapshot:
        seen = snapshot.position()
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.readline)
    began = time.monotonic()
    outcome, = await asyncio.gather(asyncio.wait_for(db.wait_for_change(table, seen), 0.2), return_exceptions=True)
    print("took", round(time.monotonic() - began), type(outcome).__name__, flush=True)

asyncio.run(main())
PY
start_cluster lagging
relay a
relay b && b=$!
await 30 '"$wharf" get b/db orders first' && "$wharf" put a/db orders second paid && await 30 '"$wharf" get b/db orders second' && sleep 2 ||
  cannot "the standby did not start"
mkfifo input && exec 7<>input
python3 service.py <input >said 2>&1 & keep
await 20 'grep ready said' || cannot "the service failed: $(tail -1 said)"
if [[ ${CONTROL:-} != 1 ]]; then
  kill -9 "$b"
  for number in {1..50}; do
    head -c 1M /dev/urandom | "$wharf" put --stdin a/db other row && "$wharf" checkpoint a/db >/dev/null || cannot "a put failed"
  done
  touch slow
  LD_PRELOAD=$slow_syncs relay b && b=$!
  await 40 '"$wharf" get --timeout 0 b/db orders first 2>&1 | grep copying' || cannot "no copy was seen"
fi
kill -STOP "$b"
echo >&7
await 30 'grep took said' || wrong "the loop was still held after 30 s"
read -r _ seconds outcome < <(grep took said)
((seconds < 5)) || wrong "the loop was held for $seconds s, and the wait ended with $outcome"
right "the wait ended at once, with $outcome"
