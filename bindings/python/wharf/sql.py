"""Importing this before `sqlite3` gives that module Wharf's SQLite, whose writers run side by side."""

import ctypes
import importlib
import os

FOLDER = os.path.join(os.path.dirname(__file__), "sqlite-rows")
"""Where the library is, for the LD_LIBRARY_PATH of other programs."""


def _address_of_sqlite(library: ctypes.CDLL) -> int | None:
    return ctypes.cast(getattr(library, "sqlite3_open_v2", 0), ctypes.c_void_p).value


def _load() -> None:
    path = os.path.join(FOLDER, "libsqlite3.so.0")
    if not os.path.exists(path):
        raise ImportError("this install of Wharf has no SQL library; install a wheel from scripts/package")
    ours = ctypes.CDLL(path)  # the loader now takes it for any library of that name
    used = ctypes.CDLL(getattr(importlib.import_module("_sqlite3"), "__file__", None))
    if _address_of_sqlite(used) != _address_of_sqlite(ours):
        raise ImportError("sqlite3 already uses another SQLite; import wharf.sql before it, "
                          "and use a Python that loads the system's SQLite")


_load()
