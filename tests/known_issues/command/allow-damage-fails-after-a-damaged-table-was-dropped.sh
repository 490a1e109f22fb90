#!/usr/bin/env bash
# A disk spoils one leaf in each of two tables, which also hold large values. The operator drops the one that can be spared, as the
# manual advises, and runs `backup --allow-damage` to save the rest.
# Right: the backup is made, and restores all the other rows. The catalogue is sound and no large transaction is under way.
# CONTROL=1 leaves out the drop.
source "$(dirname "$0")/../lib.sh"
python3 - <<'PYTHON' || cannot "the set-up failed"
import wharf
with wharf.open("db") as db:
    for name in ("cache", "ships", "bills"):
        table = db.table(name)
        db.update(lambda txn: txn.put(table, b"photo", b"x" * 20000))
        for start in range(0, 2000, 200):
            db.update(lambda txn: [txn.put(table, b"%05d" % i, b"%s-%05d" % (name.encode(), i) + b"." * 80) for i in range(start, start + 200)])
with open("db", "r+b") as file:
    image = file.read()
    for row in b"ships-01100", b"cache-01100":
        assert row in image
        image = image.replace(row, row.upper())
    file.seek(0)
    file.write(image)
PYTHON
[[ ${CONTROL:-} == 1 ]] || "$wharf" drop db cache || cannot "the drop failed"
"$wharf" check db >found
grep -q 'table "ships"' found && ! grep -q catalogue found || cannot "the damage missed its place: $(<found)"
"$wharf" backup db damaged.bak --allow-damage >/dev/null 2>said
[[ -e damaged.bak ]] || wrong "no backup was made: $(<said)"
"$wharf" restore new damaged.bak >/dev/null 2>&1
[[ $("$wharf" scan new bills --count) == 2001 && $("$wharf" get new ships 00001) == ships-00001* ]] || wrong "the restore lacks sound rows"
right "the backup has the sound rows"
