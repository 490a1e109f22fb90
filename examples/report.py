"""A report beside writers. It reads one snapshot while other processes move money, and its sums are right.

Usage: report.py NEW_DATABASE
"""

import multiprocessing
import random
import sys
import time

import wharf

ACCOUNT_COUNT = 100
WRITER_COUNT = 4
TRANSFERS_EACH = 250


def move_money(db: wharf.Database, accounts: wharf.Table) -> None:
    for _ in range(TRANSFERS_EACH):
        # Chosen outside the body, which may run more than once.
        payer, payee = (b"%d" % number for number in random.sample(range(ACCOUNT_COUNT), 2))
        amount = random.randint(1, 1000)

        def transfer(txn: wharf.Transaction) -> None:
            for account, change in (payer, -amount), (payee, amount):
                txn.put(accounts, account, b"%d" % (int(txn.get(accounts, account, b"0")) + change))

        db.update(transfer)


def balances(snap: wharf.Snapshot, accounts: wharf.Table) -> list[int]:
    return [int(balance) for _, balance in snap.scan(accounts)]


def main(path: str) -> int:
    db = wharf.open(path)
    accounts = db.table("accounts")
    move_money(db, accounts)

    writers = [multiprocessing.Process(target=move_money, args=(db, accounts)) for _ in range(WRITER_COUNT)]
    with db.snapshot() as morning:
        at_first = balances(morning, accounts)
        for writer in writers:
            writer.start()
        right = True
        while any(writer.is_alive() for writer in writers):
            right &= sum(balances(db.snapshot(), accounts)) == 0
            time.sleep(0.001)
        right &= balances(morning, accounts) == at_first  # it held up no writer, and has not changed

    right &= all(writer.exitcode == 0 for writer in writers)
    at_last = balances(db.snapshot(), accounts)
    print(f"richest in the morning: {max(at_first)}, in the evening: {max(at_last)}")
    print("every report balanced" if right else "something went wrong")
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
