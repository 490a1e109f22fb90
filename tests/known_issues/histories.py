"""What the reproductions about increments share. Their database is live/db."""
import os
import signal
import sys

import wharf

PATH = "live/db"
CONTROL = os.environ.get("CONTROL") == "1"


def job(key, crashes=False, **options):
    """One process commits one row, and closes or is killed. Returns its ticket, which it saw confirmed."""
    os.makedirs("live", exist_ok=True)
    read, write = os.pipe()
    if not (child := os.fork()):
        db = wharf.open(PATH, **options)
        ticket = db.update_deferred(lambda txn: txn.put(txn.create_table("t"), key, b"v"))[1]
        os.write(write, b"%d" % db.wait(ticket))
        if crashes:
            os.kill(os.getpid(), signal.SIGKILL)
        db.close()
        os._exit(0)
    os.close(write)
    os.waitpid(child, 0)
    with open(read) as pipe:
        return int(pipe.read())


def back_up_beside_a_killed_drop(target, can_commit):
    """Returns the backup's figures. Unless it can commit, it finishes the drop in its own memory."""
    with wharf.open(PATH) as db:
        for _ in range(10):
            cards = db.table("cards")
            db.bulk_load(cards, ((b"%06d" % number, bytes(4100)) for number in range(30_000)))
            db.checkpoint()
            start = db.stats()["ordered"]
            if not (dropper := os.fork()):
                db.update(lambda txn: txn.drop_table(cards))
                os._exit(0)
            while db.stats()["ordered"] < start + 200:
                pass
            os.kill(dropper, signal.SIGKILL)
            os.waitpid(dropper, 0)
            holder = db.begin_exclusive()
            report = db.check(bytes_per_second=0)
            if holder.find_table("cards") is None and report["pages"] - report["free_pages"] > 1000:
                if can_commit:
                    holder.rollback()
                with wharf.open(PATH, timeout=5 if can_commit else 0.5) as other:
                    info = other.backup(target)
                if not can_commit:
                    holder.rollback()
                return info
            holder.rollback()
            db.update(lambda txn: txn.drop_table(txn.create_table("cards")))
    print("not tried: the kill never fell within the drop")
    sys.exit(77)
