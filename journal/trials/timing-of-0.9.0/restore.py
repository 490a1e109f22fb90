"""restore.py FROM TO: makes one folder equal to another, writing only the blocks that differ."""
import os
import sys
from multiprocessing import Pool
from pathlib import Path

PART, CHUNK, BLOCK = 256 << 20, 1 << 20, 16 << 10


def mend(task: tuple[Path, Path, int]) -> None:
    source, target, begin = task
    with source.open("rb", 0) as good, target.open("r+b", 0) as used:
        for at in range(begin, min(begin + PART, source.stat().st_size), CHUNK):
            wanted, found = (os.pread(file.fileno(), CHUNK, at) for file in (good, used))
            for offset in range(0, len(wanted), BLOCK) if wanted != found else ():
                if wanted[offset:offset + BLOCK] != found[offset:offset + BLOCK]:
                    os.pwrite(used.fileno(), wanted[offset:offset + BLOCK], at + offset)


def main() -> None:
    source, target = map(Path, sys.argv[1:])
    for file in target.iterdir():
        if not (source / file.name).exists():
            file.unlink()
    for file in source.iterdir():
        os.truncate(target / file.name, file.stat().st_size)
        with Pool(16) as pool:
            pool.map(mend, [(file, target / file.name, at) for at in range(0, file.stat().st_size, PART)])
        with (target / file.name).open("rb") as written:
            os.fsync(written.fileno())


if __name__ == "__main__":
    main()
