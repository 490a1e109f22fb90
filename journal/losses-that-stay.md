# The losses that stay, looked at again

**The problem.** Ten rows of the known issues of 0.6 lost data or answered wrongly. Some of their reasons dated from format 2, one was no proof,
and most had no script. Each was weighed again for 0.6. None was cured.

Two reasons stand as they were: those of [a whole folder from before the quorum](standbys-old-files.md#what-no-fix-can-cure) and of [a torn copy of format 1](format-3.md#a-torn-copy-of-format-1-cannot-be-detected).

## A deleted log

A second name [was built again for 0.7, and taken out](bugs/deleted-log-needs-a-running-process.md).

No process need run between the `unlink` and the crash, and the kernel then frees the file. So the commits survive only if they had another name beforehand.
[A hard link was tried](bugs/deleted-log-loses-idle-commits.md). Half of what spoke against it was release 0.2.0, which can no longer open these files. The other half leaves no good choice of name:

| the second name | what happens |
|---|---|
| is one that the cleaner's pattern or age also matches | Both go, and the loss stays |
| is one that the cleaner misses, such as a hidden one | Whoever deletes a crashed database misses it too, and its rows stay on the disk. No later open may remove it, since a main file that was moved away looks the same. That trades a loss that is reported for a silent leak |

Only a log inside the main file has neither fault. That is another format, in which each flush's sync would also wait for a checkpoint's writes. It was not built.

## A log that ends early, with no note

A power cut during a flush can tear both copies of it, and lose the note, which is never synced. That flush was not confirmed, so those files must open without it.
Damage to both copies of a confirmed last flush can leave the same bytes, if the note is deleted too. So can an older copy of the log. No rule can refuse the one and open the other.

Release 0.7 [cured the case of a kill](bugs/last-flush-is-dropped-in-silence.md). A third record of each flush, in the main file, would tell them apart after a kill. [That was built and taken out](two-copies-of-the-log.md#an-older-log-put-back-with-no-note), since commits then waited for every backup's reads.
After a power cut it would count only with a second sync for each flush, with which the main job fell behind on a cloud disk.

## A reader that cannot write

An onlooker that finds one sound copy of the log's last flush cannot tell a writer that was killed between the copies from a confirmed flush whose other copy is damaged, if the notes are lost too. It cannot store the second copy, as a recovery does.
To hide that commit could hide a confirmed one, so it shows it; [a refusal was tried](bugs/reader-shows-a-commit-that-vanishes.md). A backup from a disk that has turned read-only [has the same choice](bugs/read-only-disk-refuses-an-unfinished-flush.md).

## A machine that is rolled back

[The earlier reason](one-history.md#what-cannot-be-fixed) was that the engine has nothing from outside the snapshot. That is no proof, since the processor's random numbers are such a thing.

The bound is on what must be remembered. The snapshot may fall between any two commits, and no process is told of the rollback on every hypervisor. So commit *n* of the one branch can differ from
commit *n* of the other only if each commit draws a random number, which its ticket carries. To judge any old ticket, the database must then keep all those numbers. At 8 bytes each and 25,000 commits a second, that is 17 GB a day,
and a token of 64 bits has no room for them. A new epoch each minute would cost little, but would still confirm the tickets of up to a minute. Neither was built.

`standbys/rolled-back-machine-confirms-an-undone-ticket` shows it with no hypervisor: it puts a paused program's files and shared memory back.

## A write under way

A checkpoint looks at the file before each write. It can be paused between the two, and the copy can be made meanwhile. Linux has no write that depends on a file's content, and `cp` heeds no lock.
A lease would make `cp` wait, but only the file's sole opener can hold one. [Four ways to notice a copy were weighed](format-3.md#a-file-that-is-copied-over-a-live-database), and none calls a write back.

## ext4 with fast_commit, or no journal

[Zeroing the log first](zeroed-log.md#two-losses-that-this-does-not-cure) was the attempt. It cannot be complete, since the file system loses what it has reported as synced, and the main file must grow.
Both were tried again at e041e46d, with five writers on a disk with a volatile cache, and a plain program beside them that appends and syncs.

| file system | power cuts | Wharf | the plain program |
|---|--:|---|---|
| `fast_commit`, with failing writes | 133 | lost nothing; once the file system no longer mounted | lost a synced write three times |
| no journal | 224 | lost nothing | lost a synced write three times |

So the kernel's fault is still there, and both rows stay.

With `fast_commit`, the loss comes once the file system no longer mounts and `e2fsck` has repaired it. `storage/fast-commit-loses-synced-blocks` does that, and failed in 4 runs of 4, after 5 to 49 cuts.
Three times Wharf reported damage, and once the last 78 confirmed commits were gone in silence. Without that feature, 152 cuts lost nothing.

## A program that deletes its file

On the real LMDB no code of Wharf's runs. Whatever the file holds, LMDB's open either fails, and such a program deletes the file, or succeeds, and the program reads and overwrites it as LMDB's.
Format 3's header saves the programs that delete only after `MDB_INVALID`. [Six other layouts were tried](bugs/drop-ins-own-files.md), and each that stopped LMDB broke copying or its own tests.

## A live file's copy that read the header last

Such a copy has the live header and root, and may lack any one block that a piece wrote behind the copier. Once it is back, a check of the contents that skips that block passes.
So a sure check reads, at every flush, all that the session's pieces have written. The file's times do not help, since the session's own writes change them.
[A sample of each piece was built](bugs/copy-that-read-the-header-last.md). It caught every harmful copy of a trial that was otherwise read in order, and two in five of those read in any order.

The script for the rest is `admitted/copy-made-out-of-order-passes`.
