# On a full disk, checkpoints, drops and long erases could be refused

**Found by** a tester, which is a model, with random sessions on a disk that another program filled between them.

| cause | fix | test |
|---|---|---|
| A large transaction was published, and the disk had no pages to merge it. Checkpoints, drops and long erases all wait for that | Such a layer is stuck, as a damaged one is, so the drain goes past it | `SmallDiskWithAStuckLayer.TakesCheckpointsAndDrops` |
| The same, for a step that cannot be passed, such as entering a new table in the catalogue | It may take its page from the reserve | The tester's seed 6. It has no test in the suite |
| A crashed session had lent the end of its reserve. The next could not allocate the whole reserve, so it counted none, and had none to give to an erase | The erase allocates just what it needs | `SmallDisk.WithPartOfItsReserveTakesTheEraseOfALongRangeAfterACrash` |

**Cost.** None on a disk with room.

Two more ways to refuse a long erase were [cured in 0.9.2](long-erases-were-refused-on-a-full-disk.md).
