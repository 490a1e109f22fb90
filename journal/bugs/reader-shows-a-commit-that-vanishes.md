# A reader that cannot write shows a commit that later vanishes

Models found this, in the simulator and under load. It was open until 0.8.0, which [refuses after all](../modes-and-settling.md#onlookers).

## No answer is right

Two histories leave the same bytes in every file:

1. The power is cut when a flush has stored one copy. Its commit was never confirmed.
2. The flush stores both and is confirmed. The power is cut before a note is stored, and damage then turns the second copy back to zeros.

An onlooker that hides the commit misses a confirmed one in the second. One that shows it is wrong in the first, if the only copy is then damaged, since it can store nothing. Each takes one cut and one damaged copy.
The same holds for a backup: ext4 will not say what it stored once it is read-only, so a confirmed flush whose notes were lost looks like one that never reached the disk.

So the reader can only refuse, unless every flush stores a third copy or syncs twice.

## The refusal was tried

`confirm_tail` counted a tail with one copy as in doubt, so its pages gave `io`. The first script then passed. But a kill or a pause alone, with no damage, then stopped onlookers until a writer came, which breaks the promise that those stop no reader.
The simulator failed 4 of the seeds 1 to 100 of `onlookers-at-the-tail` with "no fault justifies io". It trades a wrong answer after two faults for a stop after one, so it was taken out.

A refused backup was [a bug of its own](read-only-disk-refuses-an-unfinished-flush.md): it leaves the operator with no copy of a failing disk.
