"""A thread that has loaded or used the library, named by the argument, needs no memory to throw.

After a `dlopen`, the C library allocates a thread's state for exceptions at its first use,
and ends the process if it cannot.
"""

import ctypes
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

RTLD_DI_TLS_DATA = 10

library = ctypes.CDLL(sys.argv[1])
runtime = ctypes.c_void_p(ctypes.CDLL("libstdc++.so.6")._handle)
database = ctypes.c_void_p()


def has_state(module: ctypes.c_void_p) -> bool:
    state = ctypes.c_void_p()
    assert ctypes.CDLL(None).dlinfo(module, RTLD_DI_TLS_DATA, ctypes.byref(state)) == 0
    return state.value is not None


def has_state_after_a_snapshot() -> bool:
    snapshot = ctypes.c_void_p()
    assert library.wharf_snapshot(database, ctypes.byref(snapshot)) == 0
    library.wharf_end(snapshot)
    return has_state(runtime)


assert has_state(runtime) and has_state(ctypes.c_void_p(library._handle))
with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
    assert library.wharf_open(f"{folder}/test.db".encode(), None, ctypes.byref(database)) == 0
    assert threads.submit(has_state_after_a_snapshot).result()
    library.wharf_close(database)
