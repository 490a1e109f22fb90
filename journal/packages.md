# Packages that need no compiler

**The problem.** A trial as a new user took 5 min 40 s for `pip install` from git, and 1 min 36 s for npm. Both modules then needed the
system's ISA-L, neither had `wharf-relay`, and the Debian packages had no units.

| option for the libraries | verdict |
|---|---|
| Link everything statically | Debian has no static ISA-L, and its static libcurl needs Kerberos, which it has only as a shared library |
| auditwheel | The usual tool, but Debian 12 lacks it, it does nothing for Node, and it replaces each program by a Python script that starts it |
| Copy what `ldd` lists, and point each binary there with `patchelf` | Taken. It is one function of ten lines for both packages |

The programs of a wheel go to `bin/`, and the module to a folder whose distance from there the installer chooses. So the programs' libraries go to
`lib/wharfdb`, which stays beside `bin/`, and the module has its own copy of ISA-L.

The script packs a finished CMake build. So the tests pack the build that they already have, and add no compilation to CI.
They show that a package is self-contained by asking the loader where each library comes from, since the machine that runs them has all of those anyway.

A unit cannot take `User=` from a file of settings, and the relay must run as the database's owner. So an instance is named after that user.

## arm64

Everything cross-compiled unchanged. The first run under QEMU failed often, for two reasons of its own. Its option `-L` gives the sysroot to a program that opens `/`, as a backup does to check each link. And Debian's
dynamic build of it aborts when a forked child starts a thread. With the static build, and the loader named by hand, 429 of 437 tests passed.

| failed | why |
|---|---|
| Four tests of dead or paused holders | They also fail with x86-64 programs under QEMU, which has no robust futexes and no filters of calls |
| A batch's watcher, and a slow consumer | Both count on work that takes a few milliseconds. When repeated they passed 29 times in 30, and 10 in 10 |
| 4,000 handles | A child failed after four minutes, on an overloaded machine. The cause was not looked for |
| The layout of large values | The test drew two random numbers in one call's arguments, whose order differs on arm64. That other workload met the test's bound exactly. It now draws them in x86-64's order |

QEMU keeps the host's stronger memory ordering, so none of this says whether a barrier is missing.
