"""Python's sqlite3. Usage: plain.py FILE COUNT"""

import sqlite3
import sys

db = sqlite3.connect(sys.argv[1], timeout=60, isolation_level=None)


def sell(item: int) -> None:
    while True:
        try:
            with db:  # which commits, or rolls back
                db.execute("BEGIN")
                left, = db.execute("SELECT stock FROM items WHERE id = ?", (item,)).fetchone()
                db.execute("UPDATE items SET stock = ? WHERE id = ?", (left - 1, item))
                db.execute("INSERT INTO sales(item_id) VALUES(?)", (item,))
            return
        except sqlite3.OperationalError as error:
            if error.sqlite_errorname != "SQLITE_BUSY_SNAPSHOT":
                raise


for number in range(int(sys.argv[2])):
    sell(number % 3)
