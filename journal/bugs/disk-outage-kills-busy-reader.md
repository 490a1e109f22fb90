# The zeros that replace a failed mapping passed the process's limits

Also `cut-shm-exhausts-data-limit`. Found by testers, who are models.

**How it showed.** During an outage of the disk, a busy reader died of `SIGBUS`. After `db-shm` was cut short, a process with `ulimit -d` could allocate nothing.

**Cause.** Each page that faulted got a mapping of its own, until `vm.max_map_count` was reached. The zeros in place of `db-shm` were 16 GiB of private memory.

**Fix.** After 128 pages a read-only range is replaced whole, and that handle then reads by system calls. Writable zeros are shared memory, which is not data.

**What is left.** A thread that blocks `SIGBUS` is killed by such a fault (`cut-shm-kills-program-that-blocks-signals`): the kernel calls no handler then. Unblocking
the signal would take two system calls in every read.

**Tests.** `tests/platform/lost_mapping_test.cpp`.
