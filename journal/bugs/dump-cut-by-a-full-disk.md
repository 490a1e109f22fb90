# A dump that a full disk cut short loaded as if whole

**Found by** a tester (a model): `dump-cut-by-a-full-disk-loads-as-if-whole`. `load` took 1,600 of 5,000 rows with status 0.

**Cause.** Each piece of a dump ends within a line, but a full disk cuts a write at a block's end, which may be a line's.

**Fix.** After a failed write the file is cut back to where that write began, unless someone else has written there too. JSON Lines has no last line to miss, so a file that
another program cuts (`dump | cat >file`) can still end with a whole line. So can one whose writer is killed inside a write that spans two pages. The status of `dump` shows both.

**Test.** `command.stops`.
