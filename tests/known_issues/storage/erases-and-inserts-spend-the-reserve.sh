#!/usr/bin/env bash
# On a full disk, a program erases a long range, inserts until it is refused, and does both again and again.
# Right: every erase succeeds. CONTROL=1 leaves out the inserts.
source "$(dirname "$0")/../lib.sh"
source "$support/disks.bash"

mount_at disk -t tmpfs -o size=24M none
said=$(python3 - <<'PYTHON'
import contextlib, itertools, os, wharf
numbers = itertools.count()
def key(number: int) -> bytes:
    return b"%09d" % number
for turn in range(20):
    with wharf.open("disk/db", segment_bytes=256 << 10) as db:
        table = db.table("t")
        for rows in (100, 1) if turn == 0 or os.environ.get("CONTROL") != "1" else ():
            with contextlib.suppress(wharf.NoSpaceError):
                while True:
                    db.update(lambda txn: [txn.put(table, key(next(numbers)), b"v" * 100) for _ in range(rows)])
        try:
            db.update(lambda txn: txn.erase_range(table, key(turn * 7000), key(turn * 7000 + 7000)))
        except wharf.NoSpaceError:
            print(f"erase {turn + 1} gave no_space")
            break
PYTHON
) || cannot "the set-up failed"
[[ $said ]] && wrong "$said"
right "every erase succeeded"
