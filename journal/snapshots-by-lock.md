# A reader that stores nothing

**The problem.** A reader makes its snapshot known by a store to its slot in `db-shm`. btrfs makes a store to a mapped page wait for that page's write-back. So while the disk stalled for 2 s,
a read of a cached row took 1,979 ms.

| option | verdict |
|---|---|
| Leave the last position in the slot, and store nothing while it is still the newest | Not built. It helps only if nothing was committed since the lane's last read. An occasional reader beside a writer always stores |
| Let the slot stand for a range of positions | Not built. Checkpoints would keep every version in the range, and an occasional reader has passed any range |
| Announce nothing, and verify afterwards | Not built. A process that is paused for one sweep would lose its snapshot, which the promises forbid |
| Ask first whether the page is being written back | Not built. That is a system call too, and the write-back can begin just after it |
| Slots in memory that is no file | [Rejected before](shared-memory-in-a-file.md) |
| **A byte lock on the main file, whose place spells out the slot and the position** | Chosen, on btrfs only. It needs no page, ends with its process, and one call shows a checkpoint that there is none |

A lock had been rejected for its two system calls on a read of 0.2 µs. So a lane that reads without a break keeps its lock, and takes another only after a flush. One thread of the handle
lets it go after 10 to 20 ms without a read. An occasional reader unlocks at once, so an idle handle holds nothing, even if it is paused.

| on btrfs | before | with the lock |
|---|--:|--:|
| the longest read in a stall of 2 s | 1,979 ms | 1 to 8 ms |
| the same beside a busy writer: reading without a break; every 10 to 50 ms | | 8 ms; 0 ms in five runs |
| a snapshot and a get, without a break | 252; 276 ns | 321; 219 ns |
| the same, once a millisecond, with cold caches | 3.6; 4.8 µs | 17 µs |

The last two rows ran beside builds, where the third varied from 166 to 372 ns with no change at all. So a busy reader pays nothing that we could see, and **an occasional one pays about 12 µs.**

**What is left.** A handle's first snapshot, and each further one that is open at the same time, takes a slot, which is a store.

**ext4 with a journal can wait too,** which the first test had missed since it had no writer. With one, an occasional reader waited the whole 2 s in five runs of five. The first store after a write-back faults, the fault updates the file's times,
and that waits for the journal's stalled write of the inode. The lock alone [does not cure that](bugs/cached-read-waits-out-disk-stall.md), so it is not used there.
