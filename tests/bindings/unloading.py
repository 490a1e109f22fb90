"""A program that has unloaded the library, named by the argument, still gets its own bus errors."""

import ctypes
import signal
import sys
import tempfile

caught = []
signal.signal(signal.SIGBUS, lambda number, _: caught.append(number))

library = ctypes.CDLL(sys.argv[1])
with tempfile.TemporaryDirectory() as folder:
    database = ctypes.c_void_p()
    assert library.wharf_open(f"{folder}/test.db".encode(), None, ctypes.byref(database)) == 0
    library.wharf_close(database)
assert ctypes.CDLL(None).dlclose(ctypes.c_void_p(library._handle)) == 0

signal.raise_signal(signal.SIGBUS)
assert caught == [signal.SIGBUS]
