"""An ordered, transactional key-value store in one file, shared by many processes.

    db = wharf.open("yard.db")
    boxes = db.table("boxes")
    db.update(lambda txn: txn.put(boxes, b"k", b"v"))
    with db.snapshot() as snap:
        print(snap.get(boxes, b"k"))
"""

import os
from typing import NewType

from ._feed import Feed as Feed, FeedCommit as FeedCommit, RowChange as RowChange  # noqa: F401
from ._wharf import *  # noqa: F401, F403
from ._wharf import Database, __version__ as __version__  # noqa: F401

Table = NewType("Table", int)
"""Names a table, in any transaction of any process on the same database."""

SQLITE_EXTENSION = os.path.join(os.path.dirname(__file__), "sqlite-extension", "wharf.so")
"""The library that runs SQLite's programs on Wharf, for LD_PRELOAD or `load_extension`."""

_FOREVER_NS = 2**63 - 1


def open(
    path: str | bytes | os.PathLike[str] | os.PathLike[bytes],
    *,
    create: bool = True,
    read_only: bool = False,
    timeout: float | None = 10.0,
    allow_network_file_system: bool = False,
    read_alone_if_full: bool = False,
    use_socket: bool = True,
    local_reads: bool = False,
    label: str = "",
    **sizes: int,
) -> Database:
    """Open a database, recovering it if need be.

    `timeout` is the longest that any one call waits, in seconds; None is no limit. `sizes` are any of
    log_bytes_max, retained_bytes_max, cache_pages, checkpoint_bytes, index_buckets, page_bytes and
    segment_bytes. `label` names this handle in reports, in others' errors and in the feed.
    """
    if timeout is not None and not timeout >= 0:
        raise ValueError(f"timeout must be 0 or more seconds, or None, not {timeout!r}")
    timeout_ns = _FOREVER_NS if timeout is None else int(min(timeout * 1e9, _FOREVER_NS))
    switches = {
        "create": create,
        "read_only": read_only,
        "allow_network_file_system": allow_network_file_system,
        "read_alone_if_full": read_alone_if_full,
        "use_socket": use_socket,
        "local_reads": local_reads,
    }
    return Database(path, {"timeout_ns": timeout_ns, "label": label, **switches, **sizes})
