# Three places did not allow for leaked pages

Found by a tester, which is a model, in trying to break the fix that lets a drop or an allocation go past damage. That fix was never released without these.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two paused compactions and one passing read error freed pages in use, and 850 rows read wrongly | The chain of parked pages was cut below its head, but taking it checks only the head | The whole chain is let go, which 0.2.0 notices too | `ParkedTail.IsNotTakenOnce...` |
| A salvage put a dropped table's rows into another table | Leaked leaves passed for that table's orphans | With leaks, orphans go to `lost+found`. The salvage of 0.2.0 does not know this | `ContainedDamage.SalvageGivesWhatADrop...` |
| `compact` succeeded, and left erased values in pages that were leaked meanwhile | It freed leaks only at its start | It goes round again, three times at most, and then fails | `ContainedDamage.CompactionGoesRoundAgain...` |

**Cost.** After a read error in the parked chain, all of it waits for the next compaction.
