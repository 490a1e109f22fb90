# Five places did not allow for leaked pages

Found by testers, which are models, in trying to break the fix that lets a drop or an allocation go past damage. That fix was never released without these.

| how it showed | cause | fix | test |
|---|---|---|---|
| Two paused compactions and one passing read error freed pages in use, and 850 rows read wrongly | The chain of parked pages was cut below its head, but taking it checks only the head | The whole chain is let go, which 0.2.0 notices too | `ParkedTail.IsNotTakenOnce...` |
| A salvage put a dropped table's rows into another table | Leaked leaves passed for that table's orphans | With leaks, orphans go to `lost+found`. The salvage of 0.2.0 does not know this | `ContainedDamage.SalvageGivesWhatADrop...` |
| `compact` succeeded, and left erased values in pages that were leaked meanwhile | It freed leaks only at its start | It goes round again, three times at most, and then fails | `ContainedDamage.CompactionGoesRoundAgain...` |
| After a passing bad read, a backup held dropped rows, or an increment never restored | Damage in the search for leaks was taken for none | It fails the backup | `ContainedDamage.ABackupFailsIfABadRead...` |
| An increment by 0.2.0 never restored | It took the leaks, which its base had left out, for unchanged pages | No increment builds on such a base | `ContainedDamage.NoIncrementBuildsOn...` |

**Cost.** While there are leaks, each increment stores every page. After a read error in the parked chain, all of it waits for the next compaction.
