# A forged line made compaction read a gigabyte, again and again

**Found by** the test `fuzz.root`, which now and then passed its limit of 20 s at seed 55. Its sample file differs from run to run.

**Cause.** A line with a sound seal named a bundle of up to 1 GiB, far past the file's end. Each try at that group filled a buffer of that size, and then read it again block by block.

**Fix.** A bundle of over 1 MiB that is larger than its whole file counts as damaged, unread.

**Test.** `fuzz.root`, though only in the runs whose sample has such a line. No test shows it every time.
