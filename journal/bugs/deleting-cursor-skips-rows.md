# The drop-in's handles led to the wrong table or order

**Found by** a tester (a model): `drop-in/deleting-cursor-skips-rows`, `early-reader-gets-keys-backwards`, `overlapping-readers-swap-databases` and `new-integer-database-cannot-be-emptied`.

**Cause.** A handle's table and key order were kept for the whole environment, where any transaction could change them under another.

**Fix.** Each transaction looks them up once, and keeps them. A handle stays open until the last transaction that opened it has aborted (`bindings/lmdb/handles.h`). The cost, a look-up for each handle in each transaction, was not timed.

**Tests.** `DropInHandles.*`.
