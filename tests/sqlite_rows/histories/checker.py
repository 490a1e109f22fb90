"""Checks a record against a serial run on the system's SQLite, in memory.

The feed only proposes an order for the commits. They are run in that order, and must give the recorded
answers. Every other transaction, even a refused or a killed one, must give its answers in one of the states
between them. None may come before one that had ended when it began. Each takes the earliest place that fits,
since that leaves the most room for the rest.
"""

import bisect
import math
import os
from collections import deque

from .application import DRAWN_IDS, SCHEMA, WAS_ISSUED
from .calls import OK, VETOED, Answer, Call, Connection, Value
from .record import Exchange, Transaction, is_result


class Violation(AssertionError):
    def __init__(self, what: str, *transactions: Transaction) -> None:
        super().__init__("\n".join([what, *map(str, transactions)]))


def results(transaction: Transaction) -> list[Exchange]:
    return [each for each in transaction.exchanges if each.answer and is_result(each.answer.code)]


def seen_id(exchange: Exchange) -> Value:
    answer = exchange.answer
    return None if not answer else answer.rows[0][0] if answer.rows else answer.told


class SerialRun:
    """With many writers the rowids are Wharf's choice, so it is given them. By default it chooses its own."""

    def __init__(self, is_many: bool, stored_ids: dict[Value, Value]) -> None:
        self.is_many, self.stored_ids = is_many, stored_ids
        self.db = Connection(os.environ["SYSTEM_SQLITE"], ":memory:")
        self.db.script(SCHEMA)

    def commit(self, transaction: Transaction) -> None:
        self.db.veto_commits(False)
        for each in transaction.exchanges:
            call = each.call
            if call.draws_id and call.values and self.is_many:
                drawn = seen_id(each) or self.stored_ids.get(call.values[1])
                if " job " in call.sql and self.db.call(Call(WAS_ISSUED, [drawn])).rows:
                    raise Violation(f"AUTOINCREMENT used {drawn} again", transaction)
                call = call._replace(values=[drawn, *call.values[1:]])
            if call.sql.startswith("PRAGMA wharf_writers"):
                self.is_many = call.sql.endswith("many")
            answer = self.db.call(call)
            if answer != each.answer and each.answer and is_result(each.answer.code):
                raise Violation(f"in a serial run, {call.sql} gives {answer}"[:900], transaction)
        if answer.code != OK:
            raise Violation("in a serial run it does not commit", transaction)

    def difference(self, transaction: Transaction) -> tuple[int, str] | None:
        """How far a transaction that committed nothing fits the present state, unless it fits wholly."""
        self.db.veto_commits(True)
        before = self.db.total_changes()
        try:
            for place, each in enumerate(results(transaction)):
                call = each.call
                if call.draws_id and call.values:  # it may follow an id whose commit was lost in a crash
                    if seen_id(each) is None and transaction.outcome != "acknowledged":
                        return None
                    call = call._replace(values=[seen_id(each), *call.values[1:]])
                answer = self.db.call(call)
                if answer.code == VETOED:
                    answer = Answer(OK, answer.rows, 0 if call.asks else None)
                if answer != each.answer:
                    return place, f"{call.sql} gives {answer}"[:900]
            if transaction.outcome == "acknowledged" and self.db.total_changes() != before:
                return len(transaction.exchanges), "it changes rows, so an acknowledged commit was lost"
            return None
        finally:
            self.db.end_transaction()


def check_serial_order(commits: list[Transaction], others: list[Transaction], run: SerialRun) -> None:
    ends = {each.token: math.inf for each in commits}
    ends |= {each.token: each.last.answered for each in commits if each.outcome == "acknowledged"}
    others = [each for each in others if results(each)]
    ends |= {each.token: results(each)[-1].answered for each in others}
    by_end = deque(sorted(commits + others, key=lambda each: ends[each.token]))
    by_start = deque(sorted(others, key=lambda each: each.start))
    placed: set[str] = set()
    nearest: dict[str, tuple[int, str]] = {}

    def may_be_next(transaction: Transaction) -> bool:
        while by_end and by_end[0].token in placed:
            by_end.popleft()
        return not by_end or transaction.start <= ends[by_end[0].token]

    def fits(transaction: Transaction) -> bool:
        difference = run.difference(transaction)
        if difference is None:
            placed.add(transaction.token)
        else:
            nearest[transaction.token] = max(difference, nearest.get(transaction.token, difference))
        return difference is None

    def misfit(transaction: Transaction) -> Violation:
        return Violation("no state that real time allows gives its answers. In the nearest, "
                         + nearest[transaction.token][1], transaction)

    waiting: list[Transaction] = []
    for commit in [*commits, None]:
        waiting = [each for each in waiting if not fits(each)]
        while by_start and may_be_next(by_start[0]):
            if not fits(other := by_start.popleft()):
                waiting.append(other)
        if commit is None:
            break
        if not may_be_next(commit):
            if by_end[0].token in nearest:
                raise misfit(by_end[0])
            raise Violation("the first is ordered before the second, but began after it", commit, by_end[0])
        run.commit(commit)
        placed.add(commit.token)
    if waiting:
        raise misfit(waiting[0])


def check_outcomes(transactions: list[Transaction], stored: set[str], has_failovers: bool) -> None:
    for each in transactions:
        if each.token in stored and (each.outcome in ("refused", "given up") or not each.asked_to_commit):
            raise Violation("it was stored", each)
        if each.outcome == "failed" and not has_failovers:
            raise Violation("it failed", each)
        only_reads = all(exchange.call.sql.startswith(("BEGIN", "SAVEPOINT", "SELECT", "COMMIT", "RELEASE"))
                         for exchange in each.exchanges)
        if only_reads and each.outcome == "refused" and not has_failovers:
            raise Violation("it was refused, though it had only read", each)


def check_turns(commits: list[Transaction], others: list[Transaction], is_many: bool) -> None:
    """One that runs alone is never refused, and no commit is both asked for and made while it is open."""
    alone = ("BEGIN EXCLUSIVE",) if is_many else ("BEGIN EXCLUSIVE", "BEGIN IMMEDIATE")
    latest = None  # of the commits so far, the one that was asked for last
    for commit in commits:
        first = commit.exchanges[0]
        if first.call.sql in alone and latest and latest.last.sent > first.answered:
            raise Violation("the second committed while the first ran alone", commit, latest)
        latest = commit if not latest or commit.last.sent > latest.last.sent else latest
    asked = sorted(commits, key=lambda each: each.last.sent)
    for holder in others:
        if holder.exchanges[0].call.sql not in alone:
            continue
        if holder.outcome == "refused":
            raise Violation("it was refused, though it ran alone", holder)
        since, until = (bisect.bisect(asked, moment, key=lambda each: each.last.sent)
                        for moment in (holder.exchanges[0].answered, holder.last.sent))
        for commit in asked[since:until]:
            if commit.last.answered < holder.last.sent:
                raise Violation("the second committed while the first ran alone", holder, commit)


def check(transactions: list[Transaction], order: list[str], is_many: bool, has_failovers: bool) -> None:
    """`order` has the tokens of the commits. The last to start must have read everything."""
    by_token, stored = {each.token: each for each in transactions}, set(order)
    commits = [by_token[token] for token in order]
    others = [each for each in transactions if each.token not in stored]
    final = max(transactions, key=lambda each: each.start)
    if final.kind != "everything" or len(results(final)) != len(final.exchanges):
        raise Violation("the database could not be read at the end", final)
    ids, = (each.answer.rows for each in final.exchanges if each.answer and each.call.sql == DRAWN_IDS)
    check_outcomes(transactions, stored, has_failovers)
    if not has_failovers:
        check_turns(commits, others, is_many or any(each.kind == "switch_setting" for each in commits))
    check_serial_order(commits, others, SerialRun(is_many, {name: drawn for name, drawn in ids}))
