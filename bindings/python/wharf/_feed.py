"""The feed: every committed change of the chosen tables, in order and by transaction."""

from collections.abc import Iterator
from contextlib import closing
from datetime import datetime, timedelta, timezone
from typing import Literal, NamedTuple

from ._wharf import Database, FeedExpiredError, _FeedReader

_Point = tuple[int, int]
_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MILLISECOND = timedelta(milliseconds=1)


def milliseconds_of(time: datetime) -> int:
    if not isinstance(time, datetime):
        raise TypeError(f"a time must be a datetime, not {type(time).__name__}")
    if time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone; use .astimezone() if it is this machine's")
    return (time - _EPOCH) // _MILLISECOND


class RowChange(NamedTuple):
    """One change. See docs/guide/feed.md for what each kind sets."""

    kind: Literal["put", "erase", "add", "erase_range", "create_table", "drop_table", "set_detail"]
    table: str | None
    key: bytes
    value: bytes | None
    end: bytes | None
    amount: int
    knows_old: bool
    old_value: bytes | None
    detail: str | None


class _KeepingFailure(Iterator[RowChange]):
    """A generator that has raised says that it is done, which would pass for the commit's end."""

    def __init__(self, changes: Iterator[RowChange]) -> None:
        self._changes = changes
        self._failure: BaseException | None = None

    def __next__(self) -> RowChange:
        if self._failure is not None:
            raise self._failure
        try:
            return next(self._changes)
        except StopIteration:
            raise
        except BaseException as failure:
            self._failure = failure
            raise


class FeedCommit:
    """One transaction. Iterate over it for its changes, as often as you like."""

    def __init__(
        self, database: Database, after: _Point, head: tuple[_Point, int, str], reader: _FeedReader
    ) -> None:
        self.point: tuple[int, int] = head[0]
        self.time: datetime = _EPOCH + head[1] * _MILLISECOND
        self.label: str = head[2]
        self._database = database
        self._after = after
        changes, are_all = reader.changes()
        self._changes = list(map(RowChange._make, changes)) if are_all else None

    def __iter__(self) -> Iterator[RowChange]:
        return _KeepingFailure(self._read_again()) if self._changes is None else iter(self._changes)

    def __repr__(self) -> str:
        return f"FeedCommit(point={self.point}, time={self.time.isoformat()}, label={self.label!r})"

    def _read_again(self) -> Iterator[RowChange]:
        """A large one is never held in memory."""
        with closing(_FeedReader(self._database, self._after)) as reader:
            head = reader.next(0)
            if head is None or head[0] != self.point:
                raise FeedExpiredError(f"the feed no longer has commit {self.point[1]}")
            are_all = False
            while not are_all:
                changes, are_all = reader.changes()
                yield from map(RowChange._make, changes)


class Feed:
    """A place in the feed. Iterating gives the commits that there are, or with `follow` waits for more."""

    def __init__(self, database: Database, after: tuple[int, int], follow: bool | None = False) -> None:
        self._reader = _FeedReader(database, after)
        self._database = database
        self._follow = bool(follow)
        self._point = (after[0], after[1])
        self._is_ahead = False

    def next(self, timeout: float | None = 0) -> FeedCommit | None:
        """The next commit, or None if none came within `timeout` seconds. None is no limit."""
        if self._is_ahead:
            self._reader = _FeedReader(self._database, self._point)
        self._is_ahead = True  # should an exception come before the commit is handed over
        head = self._reader.next(timeout)
        commit = None if head is None else FeedCommit(self._database, self._point, head, self._reader)
        self._point, self._is_ahead = self._point if commit is None else commit.point, False
        return commit

    def point(self) -> tuple[int, int]:
        """Of the last commit that it gave, or where it began. Store it to go on from there."""
        return self._point

    def position(self) -> int:
        """Once `next` has given None, there is nothing to read before a commit after this."""
        return self._reader.position()

    def close(self) -> None:
        self._is_ahead = False
        self._reader.close()

    def __iter__(self) -> Iterator[FeedCommit]:
        while (commit := self.next(None if self._follow else 0)) is not None:
            yield commit

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
