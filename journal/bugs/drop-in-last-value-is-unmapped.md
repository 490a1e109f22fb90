# The last value that a long drop-in transaction returned was unmapped at its end

**Found by** a tester (a model): `drop-in-last-value-is-unmapped`.

**How it showed.** A reader read 100 MB, looked a row up again, ended its transaction and copied the value, as Postfix does. It got `SIGSEGV`.

**Cause.** Only the last mapped block lingered, but a row that is read again comes from an earlier one. So did a writer's lent values, and keys returned alone.

**Fix.** The blocks of the last eight rows returned linger too, which keeps their files until the thread ends another transaction.

**Test.** `DropInPointers.TheLastRowsReturnedCanBeCopiedJustAfterTheirTransactionEnds`.
