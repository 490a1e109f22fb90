"""Undoes what one deploy wrote, and keeps what others wrote meanwhile. docs/guide/feed.md explains it.

Usage: undo.py DATABASE
"""

import sys
import time
from datetime import datetime, timezone

import wharf


def undo(db: wharf.Database, label: str, since: datetime) -> list[wharf.RowChange]:
    """Returns the changes that it left alone, since someone else has written those rows later."""
    with db.feed(db.feed_point_before(since)) as feed:
        changes = [(commit.label == label, change) for commit in feed for change in commit]

    def put_back(txn: wharf.Transaction) -> list[wharf.RowChange]:
        left, resets = [], set()
        for is_ours, change in reversed(changes):
            if not is_ours:
                if change.kind in ("put", "erase"):
                    resets.add((change.table, change.key))
                continue
            if change.table is None or change.kind in ("create_table", "set_detail"):
                continue
            if not change.knows_old:
                raise LookupError(f"the feed lacks the old rows of {change.table}; restore a backup")
            table = txn.create_table(change.table)
            was_reset = (change.table, change.key) in resets
            if change.kind == "add" and (was_reset or txn.get(table, change.key) is None):
                left.append(change)
            elif change.kind == "add":
                txn.add(table, change.key, -change.amount)
            elif change.kind not in ("put", "erase"):
                continue  # its rows are listed as erases
            elif txn.get(table, change.key) != change.value:
                left.append(change)
            elif change.old_value is None:
                txn.erase(table, change.key)
            else:
                txn.put(table, change.key, change.old_value)
        return left

    return db.update(put_back)


def main(path: str) -> None:
    with wharf.open(path, label="berths") as db, wharf.open(path, label="billing 4.2") as deploy:
        ships, rates = db.table("ships"), db.table("rates")
        db.enable_feed(detail="old_values")
        db.bulk_load(ships, [(b"Aurora", b"4"), (b"Boreas", b"5"), (b"Castor", b"6")])
        db.bulk_load(rates, [(b"day", b"90")])
        time.sleep(0.01)
        deployed_at = datetime.now(timezone.utc)

        deploy.update(lambda txn: txn.put(ships, b"Aurora", b"wrong"))
        db.update(lambda txn: txn.put(ships, b"Dorado", b"7"))
        deploy.update(lambda txn: txn.erase_range(ships, b"B", b"D"))
        deploy.update(lambda txn: txn.drop_table(rates))
        db.update(lambda txn: txn.put(ships, b"Castor", b"9"))
        deploy.update(lambda txn: txn.add(ships, b"fees", 30))
        db.update(lambda txn: txn.erase(ships, b"fees"))

        left = undo(db, "billing 4.2", deployed_at)
        with db.snapshot() as snapshot:
            rows = {name: dict(snapshot.scan(db.table(name))) for name in snapshot.table_names()}
        print(f"put back all but {[change.key for change in left]}: {rows}")
        expected = {b"Aurora": b"4", b"Boreas": b"5", b"Castor": b"9", b"Dorado": b"7"}
        if rows != {"ships": expected, "rates": {b"day": b"90"}}:
            sys.exit("the rows are not as they should be")


if __name__ == "__main__":
    main(sys.argv[1])
