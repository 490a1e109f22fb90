# `archive verify` and `archive list` reported damage beside a pruning

A tester, which is a model, found it in a folder and on S3. 0.7.2 has it.

**Seen.** While the archiver pruned a sound archive, both named missing objects and a gap, and exited with 3.

**Cause.** `verify` listed a second time, but the pruning could still be under way then. Reports also read indexes after the last listing, and `list` never listed again.

**Fix.** `settle` in `cluster/archive/upkeep.cpp` reads all that a report needs. While that shows a fault, it lists again and rereads the suspects, until no listed base or log object has gone.

**Test.** `Listing.ShowsNoDamageOrGapBesideASlowPruning` begins a pruning at each of the reader's calls.

**Cost.** An archive with a real fault is listed three times. Beside a pruning, the commands may last until that ends.
