# Six damaged tables took all places for large transactions

**Found by** reading. A tester, which is a model, then showed it. No sound table took a large transaction, and none could be created or dropped.

**Cause.** The root page has six places for layer sets, and each stuck layer kept its own.

**Fix.** Once five sets hold only stuck layers, the drain moves a layer to the set before, if that has none for its table. The result is what one transaction on both tables would have left, so earlier releases read it rightly.

**What would have lost rows.** A backup takes a tree for published only if its owner is some set's. And a cleanup that has listed a tree under a dead owner frees it, unless it finds it in a dead owner's set.
So the moved trees get both the earlier set's owner and new ids.

**Cost.** None while fewer than five sets are stuck.

**Test.** `ContainedDamage.InMoreTablesThanThereArePlacesStopsNoOtherTable`. In a trial build that joined from two sets on, 2,568 simulated runs built that step 268 times, and broke no promise.

**On one table.** A layer cannot move over one of its own table. Another tester had eight programs each commit a large transaction to one table on a nearly full disk. Six stuck layers took all the places, so drops and long erases of every table gave `no_space`.
A stuck table was refused only before a transaction was built. Now it is also refused after each drain that leaves only the last place, and nobody takes that place without draining first.
The test is `SmallDisk.WithNoRoomToMergeManyLargeTransactionsOnOneTableTakesDrops`.

**Still open,** as `storage/stuck-transactions-take-the-last-place`. A writer can take the last place if the five get stuck after its last drain, even after its commit, and so can one of 0.7.1.
It cannot know that they will. To keep that place from every writer of the same table would let newcomers starve it, and a seventh place would change the format. Neither was built.
