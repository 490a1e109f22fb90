# A copy on the same host passed for the latest, in three more ways

**Found by** a tester, which is a model, by reading [the earlier cure](copy-that-commits-passed-for-the-latest.md). Each time a plain restore gave a test copy's rows, and a pruning removed the live history.

| how it showed | cause | fix |
|---|---|---|
| The live archiver was killed between an object and its status | The note named the original by the commit in its status, and protected only an end with that very commit | If that commit is no end, every later end stays. That needs no guess about which is the original's |
| The live database was restored in place after the copy had first archived | The restored file was a newcomer, and its path lost its earlier home, so the copy no longer looked there | A path keeps its first home too. Where the order is in doubt, each database now protects the other |
| The copy was made a cluster of its own | A member passed over any database with its id, as a fellow host | The other must be a member too, and its relay must not be known to have another key |

To let every archiver look at every other path would need no order at all. But the live one would then take each copy that had ever archived there for an original, and plain restores would be refused until that was deleted.

**Left.** A test cluster that has the live one's key and id still counts as a fellow host.

**Tests.** The three of `Staging`, and `ClusterArchive.TellsAnotherClusterOnItsMachineByTheKey`.
