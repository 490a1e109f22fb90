"""The schema and the transactions of the crowd.

Whatever a transaction commits includes its token, by which the feed tells its place among the commits. One
that might change rows and yet leave no token, as by a delete, writes a receipt.
"""

import random
import time
from collections.abc import Callable

from .calls import OK, Answer, Call, Value
from .record import Recorder, is_result

STOCK = "(id INTEGER PRIMARY KEY, amount CHECK(amount >= 0), token)"
SCHEMA = f"""
    CREATE TABLE receipt(token PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE account(id INTEGER PRIMARY KEY, balance, token);
    CREATE TABLE counter(name PRIMARY KEY, n, token) WITHOUT ROWID;
    CREATE TABLE stock{STOCK};
    CREATE TABLE booking(room, first, last, token, PRIMARY KEY(room, first DESC)) WITHOUT ROWID;
    CREATE TABLE person(id INTEGER PRIMARY KEY, name UNIQUE COLLATE NOCASE, badge UNIQUE, token);
    CREATE TABLE pet(id INTEGER PRIMARY KEY, owner REFERENCES person ON DELETE CASCADE,
                     sitter REFERENCES person DEFERRABLE INITIALLY DEFERRED, token);
    CREATE INDEX by_owner ON pet(owner);
    CREATE TABLE event(id INTEGER PRIMARY KEY, token, n);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY AUTOINCREMENT, token, n);
    CREATE TABLE line(invoice REFERENCES invoice, n, token, PRIMARY KEY(invoice, n));
    CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, token, n);
    CREATE TABLE issued(id, token, PRIMARY KEY(id, token)) WITHOUT ROWID;
    CREATE TRIGGER issue AFTER INSERT ON job BEGIN INSERT INTO issued VALUES(new.id, new.token); END;
    CREATE VIRTUAL TABLE words USING fts5(body, token UNINDEXED);
    CREATE TABLE paper(title PRIMARY KEY, body, token);
    CREATE TRIGGER vet BEFORE INSERT ON paper WHEN (SELECT balance FROM account WHERE id = 0) % 4 = 0
        BEGIN SELECT RAISE(ABORT, 'not now'); END;
    CREATE VIEW report AS SELECT 0;
    WITH RECURSIVE c(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM c WHERE i < 299)
    INSERT INTO account SELECT i, 100, printf('%40d', i) FROM c;
    INSERT INTO stock SELECT id, 5, '' FROM account WHERE id < 40"""
DRAWN_IDS = " UNION ALL ".join(f"SELECT token, id FROM {table}" for table in ("event", "invoice", "issued"))
WAS_ISSUED = "SELECT 1 FROM issued WHERE id = ?"
TABLES = "account counter stock booking person pet receipt event invoice line job issued words".split()
EVERYTHING = [
    "SELECT count(*) FROM receipt", *[f"SELECT * FROM {table} ORDER BY 1" for table in TABLES],
    "SELECT substr(title, -3), length(body), token FROM paper ORDER BY title", "PRAGMA user_version",
    "SELECT * FROM sqlite_sequence ORDER BY 1", "SELECT name, sql FROM sqlite_schema ORDER BY 1",
    *[f"SELECT rowid FROM words('w{word}')" for word in range(4)], "PRAGMA integrity_check", DRAWN_IDS]


class Ended(Exception):
    """The transaction was refused, or failed."""


class Program:
    """One transaction. `hot` is how many keys get most of the traffic."""

    def __init__(self, recorder: Recorder, draw: random.Random, token: str, hot: int, asks: float) -> None:
        self.recorder, self.draw, self.token, self.hot, self.asks = recorder, draw, token, hot, asks
        self.needs_receipt = self.must_see_ids = self.has_written = False
        self.names = 0
        self.before_call: Callable[[], object] = lambda: None

    def key(self, keys: int = 40) -> int:
        return self.draw.randrange(min(self.hot, keys) if self.draw.random() < 0.8 else keys)

    def send(self, call: Call) -> Answer:
        if self.draw.random() < 0.003:
            time.sleep(self.draw.choice([0.001, 0.001, 0.02]))
        self.before_call()
        answer = self.recorder.call(call)
        self.has_written |= not call.sql.startswith(("BEGIN", "SAVEPOINT", "SELECT"))
        if not is_result(answer.code) or (answer.code != OK and "OR ROLLBACK" in call.sql):
            raise Ended
        self.needs_receipt |= answer.code != OK
        return answer

    def read(self, sql: str, *values: Value, takes: int = -1) -> list[list[Value]]:
        return self.send(Call(sql, list(values), takes)).rows

    def number(self, sql: str, *values: Value) -> int:
        rows = self.read(sql, *values, takes=self.draw.choice([1, -1]))
        return int(rows[0][0] or 0) if rows else 0

    def write(self, sql: str, *values: Value) -> Answer:
        """The token is ?1."""
        asks = "changes" if self.draw.random() < self.asks else ""
        return self.send(Call(sql, [self.token, *values], asks=asks))

    def unmarked(self, sql: str, *values: Value) -> Answer:
        self.needs_receipt = True
        asks = "changes" if self.draw.random() < self.asks and sql.startswith(("DELETE", "UPDATE")) else ""
        return self.send(Call(sql, list(values), asks=asks))

    def insert(self, table: str, n: int) -> Answer:
        self.names += 1
        sees = self.must_see_ids or self.draw.random() < self.asks
        returns = sees and self.draw.random() < 0.4
        return self.send(Call(f"INSERT INTO {table} VALUES(?, ?, ?)" + " RETURNING id" * returns,
                              [None, f"{self.token}{self.names}", n], draws_id=True,
                              asks="last_insert_rowid" if sees and not returns else ""))


Kind = Callable[[Program], object]

# ---- Single statements, which also run inside transactions ----


def add(p: Program) -> None:
    p.write("UPDATE account SET token = ?, balance = balance + ? WHERE id = ?",
            p.draw.randint(-9, 9), p.key())


def upsert(p: Program) -> None:
    returning = " RETURNING n" * (p.draw.random() < p.asks)
    p.write("INSERT INTO counter VALUES(?2, 1, ?1) ON CONFLICT DO UPDATE SET n = n * 3 % 1009 + 1, token = ?1"
            + returning, f"c{p.key()}")


def sell(p: Program) -> None:
    guard = p.draw.choice(["", " AND amount + ?2 >= 0"])
    p.write("UPDATE stock SET token = ?1, amount = amount + ?2 WHERE id = ?3" + guard,
            p.draw.randint(-3, 2), p.key())


def sweep(p: Program) -> None:
    p.write("UPDATE account SET token = ?1, balance = (SELECT sum(amount) FROM stock WHERE id < 3) + id "
            "WHERE id BETWEEN ?2 AND ?2 + 3", p.key(300))


def enrol(p: Program) -> None:
    verb = p.draw.choice(["INSERT", "INSERT OR IGNORE", "REPLACE"])
    p.write(verb + " INTO person VALUES(?2, ?3, ?4, ?1)", p.key(), p.draw.choice("nN") + str(p.key()),
            p.draw.choice([None, p.key()]))


def rename(p: Program) -> None:
    p.write("UPDATE person SET token = ?, name = ? WHERE badge = ?", f"n{p.key()}", p.key())


def adopt(p: Program) -> None:
    p.write("REPLACE INTO pet VALUES(?2, ?3, ?4, ?1)", p.key(), p.key(), p.draw.choice([None, None, p.key()]))


def post(p: Program) -> None:
    p.insert(p.draw.choice(["event", "invoice", "job"]), p.key())


def publish(p: Program) -> None:
    """Its key and its value are too long for a page."""
    p.write("REPLACE INTO paper VALUES(printf('%2100d', ?2), zeroblob(?3), ?1)", p.key(9), p.key() * 300)


def query(p: Program) -> None:
    p.read(p.draw.choice([
        "SELECT * FROM account WHERE id = ?", "SELECT * FROM counter WHERE name = 'c' || ?",
        "SELECT sum(balance), count(*) FROM account WHERE id >= ?",
        "SELECT id FROM account WHERE balance > 100 + ? ORDER BY balance, id LIMIT 4",
        "SELECT * FROM stock WHERE id <= ? ORDER BY id DESC",
        "SELECT * FROM booking WHERE room = ? % 3 ORDER BY first",
        "SELECT id, token FROM person WHERE name = 'n' || ?", "SELECT count(*), ? FROM person",
        "SELECT pet.id, name FROM person JOIN pet ON owner = person.id WHERE person.id <= ? ORDER BY 1",
        "SELECT * FROM event ORDER BY id DESC LIMIT 1 + ? % 3", "SELECT max(id), ? FROM invoice",
        "SELECT rowid FROM words('w' || (? % 4))", "SELECT *, ? FROM report",
        "SELECT token FROM paper WHERE title >= printf('%2100d', ?) ORDER BY title",
        "SELECT *, ? FROM sqlite_sequence ORDER BY 1", "SELECT *, ? FROM pragma_user_version"]),
        p.key(), takes=p.draw.choice([-1, -1, 1, 2]))


# ---- Transactions ----


def move(p: Program) -> None:
    add(p)
    add(p)


def read_and_move(p: Program) -> None:
    balances = {key: p.number("SELECT balance FROM account WHERE id = ?", key) for key in (p.key(), p.key())}
    for key, balance in balances.items():
        p.write("UPDATE account SET token = ?, balance = ? WHERE id = ?",
                balance + p.draw.randint(-9, 9), key)


def count(p: Program) -> None:
    """Its statements change one column, by arithmetic."""
    p.unmarked("UPDATE account SET balance = balance + ? WHERE id = ?", p.draw.randint(-9, 9), p.key())
    p.unmarked("INSERT INTO counter VALUES(?, 1, '') ON CONFLICT DO UPDATE SET n = n + 1", f"c{p.key()}")


def pay_interest(p: Program) -> None:
    """It uses more rows than there are locks."""
    if p.draw.random() < 0.1:
        p.unmarked("UPDATE account SET balance = balance + balance % 3 WHERE id % ? = 0", 1 + p.key(2))
    read_and_move(p)


def fail_midway(p: Program) -> None:
    add(p)
    p.write(f"UPDATE OR {p.draw.choice(['FAIL', 'ABORT', 'IGNORE', 'ROLLBACK'])} stock "
            "SET token = ?, amount = amount + 1 - id % 3 WHERE id <= ?", p.key(6))


def clear(p: Program) -> None:
    p.unmarked(p.draw.choice([
        "DELETE FROM booking", "DELETE FROM job", "DELETE FROM pet", "DELETE FROM paper",
        "UPDATE sqlite_sequence SET seq = seq + 2", f"PRAGMA user_version = {p.key()}"]))
    p.draw.choice([book, post, adopt, query])(p)


def skew(p: Program) -> None:
    total = p.number("SELECT sum(amount) FROM stock WHERE id < ?", p.hot)
    p.write("UPDATE stock SET token = ?, amount = ? WHERE id = ?", (total + 1) % 7, p.key())


def book(p: Program) -> None:
    room, first = p.key(3), p.draw.randrange(30)
    overlap = "FROM booking WHERE room = ?1 AND first BETWEEN ?2 - 3 AND ?2 + 3"
    if p.number("SELECT count(*) " + overlap, room, first):
        p.unmarked("DELETE " + overlap, room, first)
    else:
        p.write("INSERT INTO booking VALUES(?2, ?3, ?3 + 3, ?1)", room, first)


def leave(p: Program) -> None:
    p.unmarked(f"DELETE FROM {p.draw.choice(['person WHERE id', 'pet WHERE sitter'])} = ?", p.key())


def bill(p: Program) -> None:
    p.insert("invoice", p.number("SELECT n FROM invoice ORDER BY id DESC LIMIT 1") + 1)
    p.write("INSERT INTO line VALUES(last_insert_rowid(), 1, ?)")
    sell(p)


def log_and_add(p: Program) -> None:
    for step in p.draw.sample([post, add, upsert], 3):
        step(p)


def count_changes(p: Program) -> None:
    if p.write("UPDATE stock SET token = ?, amount = amount + 1 WHERE id < 6 AND amount < 2").code == OK:
        p.write("REPLACE INTO counter VALUES('restocked', changes(), ?)")


def take_job(p: Program) -> None:
    order = p.draw.choice(["", "DESC"])
    p.unmarked(f"DELETE FROM job WHERE id IN (SELECT id FROM job ORDER BY id {order} LIMIT 3) RETURNING id")


def pass_job(p: Program) -> None:
    """Only sqlite_sequence remembers its id."""
    p.insert("job", 0)
    p.unmarked("DELETE FROM job WHERE id = last_insert_rowid()")


def name_job(p: Program) -> None:
    """It names an id that a rival may just have drawn."""
    named = p.number("SELECT max(id) FROM issued") + p.draw.randint(1, 3)
    p.write("INSERT OR IGNORE INTO job VALUES(?2, ?1, 0)", named)
    p.unmarked("DELETE FROM job WHERE id = ?", named)


def index_words(p: Program) -> None:
    p.unmarked("REPLACE INTO words(rowid, body, token) VALUES(?, ?, ?)", p.key(), f"w{p.key(4)}", p.token)
    p.draw.choice([add, sell, query])(p)


def walk(p: Program) -> None:
    """It writes while a query is open."""
    sql = "SELECT id, balance FROM account WHERE id >= ? ORDER BY id"
    p.send(Call(sql, [p.key()], takes=1, stays_open=True))
    p.draw.choice([upsert, post, enrol])(p)
    p.send(Call(sql, None, takes=p.draw.choice([2, 60])))


def look(p: Program) -> None:
    for _ in range(p.draw.randint(2, 4)):
        query(p)


def try_out(p: Program) -> None:
    p.draw.choice(STATEMENTS)(p)
    p.must_see_ids = True  # no row will tell them
    p.unmarked("SAVEPOINT part")
    medley(p)
    if p.draw.random() < 0.7:
        p.unmarked("ROLLBACK TO part")
        p.draw.choice(STATEMENTS)(p)
    p.unmarked("RELEASE part")


def medley(p: Program) -> None:
    for _ in range(p.draw.randint(1, 4)):
        p.draw.choice([*STATEMENTS, query, leave, book, take_job])(p)


def switch_setting(p: Program) -> None:
    p.unmarked("PRAGMA wharf_writers = " + p.draw.choice(["default", "many"]))


def migrate(p: Program) -> None:
    if p.draw.random() < 0.5:
        p.draw.choice(STATEMENTS)(p)
    number = p.draw.randrange(3)
    for sql in p.draw.choice([
        ["DROP INDEX IF EXISTS by_balance"], ["CREATE INDEX IF NOT EXISTS by_balance ON account(balance)"],
        ["DROP VIEW report", f"CREATE VIEW report AS SELECT {'id, ' * number}balance FROM account LIMIT 2"],
        ["DROP TRIGGER IF EXISTS tax"],
        ["DROP TRIGGER IF EXISTS tax", "CREATE TRIGGER tax AFTER UPDATE ON stock BEGIN UPDATE account "
         f"SET balance = balance + {number}, token = new.token WHERE id = new.id; END"],
        [f"CREATE TABLE rebuilt{STOCK}", "INSERT INTO rebuilt SELECT id, amount + 1, token FROM stock",
         "DROP TABLE stock", "ALTER TABLE rebuilt RENAME TO stock"],
    ]):
        p.unmarked(sql)


STATEMENTS: list[Kind] = [add, upsert, sell, sweep, enrol, rename, adopt, post, publish, query]
TRANSACTIONS: list[Kind] = [move, read_and_move, skew, book, leave, bill, log_and_add, count_changes,
                            take_job, pass_job, name_job, index_words, walk, look, try_out, medley, count,
                            pay_interest, fail_midway, clear]
MAY_RUN_ALONE: list[Kind] = [migrate, switch_setting, clear]


def transact(p: Program, kind: Kind, begin: str) -> None:
    """With no `begin`, the kind is a single statement."""
    try:
        if begin and p.send(Call(begin, [])).code != OK:
            return
        kind(p)
        if begin and p.needs_receipt:
            p.write("INSERT INTO receipt VALUES(?)")
        if begin and p.draw.random() < 0.97:
            p.send(Call("COMMIT" if begin.startswith("BEGIN") else "RELEASE whole", []))
        elif begin:
            p.send(Call("ROLLBACK", []))
    except Ended:
        pass
    finally:
        p.recorder.db.end_transaction()
