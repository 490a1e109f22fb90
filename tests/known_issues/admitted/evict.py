"""What the kernel does to a file by itself, here done at a chosen moment."""
import ctypes
import os

_libc = ctypes.CDLL(None)


def write_back(descriptor, begin=0, size=0):
    """Whether the periodic write-back of that range succeeds."""
    return _libc.sync_file_range(descriptor, ctypes.c_long(begin), ctypes.c_long(size), 7) == 0


def evictor(descriptor):
    """A function that drops the clean pages of this process's -shm file, as memory pressure does."""
    ranges = []
    for line in open("/proc/self/maps"):
        if line.rstrip().endswith("-shm") and line.split()[1].endswith("s"):
            begin, end = (int(word, 16) for word in line.split()[0].split("-"))
            ranges.append((ctypes.c_void_p(begin), ctypes.c_size_t(end - begin)))

    def evict():
        for begin, size in ranges:
            _libc.madvise(begin, size, 4)  # MADV_DONTNEED
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    return evict
