#!/usr/bin/env bash
# An asyncio update is cancelled while syncs stall, and another request then takes a snapshot.
# Right: the loop is not held up. CONTROL=1 leaves the update waiting.
source "$(dirname "$0")/../lib.sh"
cc -shared -fPIC -o stall.so -xc - <<'C' || cannot "the shim does not compile"
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { while (access("stall", F_OK) == 0) usleep(10000); return syscall(SYS_fdatasync, fd); }
C
said=$(LD_PRELOAD=$PWD/stall.so timeout 60 python3 - <<'PY'
import asyncio, contextlib, os, sys, time, wharf.aio
async def main():
    async with await wharf.aio.open("db", timeout=4) as db:
        table = await db.table("t")
        open("stall", "w").close()
        update = asyncio.create_task(db.update(lambda txn: txn.put(table, b"k", b"v")))
        await asyncio.sleep(0.5)
        if os.environ.get("CONTROL") != "1": update.cancel()
        await asyncio.sleep(0.1)
        began = time.monotonic()
        with contextlib.suppress(wharf.BusyError): db.snapshot().close()
        took = time.monotonic() - began
        os.remove("stall")
    print(f"the loop stood still for {took:.1f} s"), sys.exit(3 if took > 2 else 0)
asyncio.run(main())
PY
)
case $? in 0) right "$said" ;; 3) wrong "$said" ;; *) cannot "$said" ;; esac
