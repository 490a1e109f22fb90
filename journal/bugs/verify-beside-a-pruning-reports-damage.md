# `archive verify` and `archive list` reported damage beside a pruning

A tester, which is a model, found it in a folder and on S3. 0.7.2 has it.

**Seen.** While the archiver pruned a sound archive, both named missing objects and a gap, and exited with 3.

**Cause.** `verify` listed a second time, but the pruning could still be under way then. Reports also read indexes after the last listing, and `list` never listed again.

**Fix.** `settle` in `cluster/archive/upkeep.cpp` reads all that a report needs. While that shows a fault, it lists again and rereads the suspects, until no listed base or log object has gone.

**Test.** `Listing.ShowsNoDamageOrGapBesideASlowPruning` begins a pruning at each of the reader's calls.

**Cost.** An archive with a real fault is listed three times. Beside a pruning, the commands may last until that ends.

**Caused by the fix, and open.** Another tester, also a model, showed it just before the release, in `archive/verify-waits-out-real-damage`. `settle` ends only when no listed object at all has gone.
With a base each second and a slow place, `verify` listed again until the damaged object had left the period, and exited with 0, where 0.7.2 exits with 3. By the code, `list` and a real gap do the same.
No cure was tried. A limit on the rounds would bring the false reports back. Ending once a damaged object is still listed would name pruned objects beside the real damage, and would not help with a gap.
The fix stays, since one pruning sufficed for the old bug, and this one needs a pruning in every round.
