# Memory that the drop-in had lent was shared, or taken away

**Found by** a tester (a model): `drop-in/aborted-nested-edit-is-committed`, `reservation-filled-by-a-worker-is-lost`, `shared-read-transaction-gives-other-rows` and `pointer-within-32-mib-is-unmapped`. The same change cured `key-scans-fill-the-disk` and `cancelled-thread-aborts-the-program`.

**Cause.** A nested transaction was lent its parent's copy of a value. A block was evicted while another thread wrote to it. Threads that shared a read transaction shared its copies with no lock.

**Fix.** A nested transaction gets copies of its own, lent values are not evicted, and a read transaction has a mutex, which its cursors take too. The cost was not timed.

**Tests.** `DropInPointers.*`. The one for a reservation that another thread fills depends on a race, and passed on 0.2.0 in our one try; its script failed there.
