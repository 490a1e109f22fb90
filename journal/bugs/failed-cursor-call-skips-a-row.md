# After a failed call, the drop-in's cursor skipped a row

**Found by** a model, as two leads. Comparing all 234,256 sequences of four out of 22 calls with LMDB 0.9.24 confirmed the first.

**Cause.** A failed `MDB_APPEND` or `mdb_cursor_del` moved the cursor as `mdb_cursor_get` does, which forgets a deletion. And a step took its new place before it read the value,
so a retry after a read error passed that row.

**Fix.** Those writes keep the memory of the deletion, and a step changes the place last. A damaged value now stops a scan until the caller steps with `NULL` for the value.
In the 198 sequences that still differ, LMDB has been at the end and gives `MDB_NOTFOUND` although a row follows.

**Tests.** `DropInCursors.*`.
