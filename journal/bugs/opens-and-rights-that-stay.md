# Bugs of opens and rights that stay

Models found these. Each was weighed again for 0.7.0, 0.7.1 and 0.7.2, by reading. No cure below was built, unless its section says so.

## An earlier database's log outlives `compact`

`admitted/earlier-databases-log-outlives-compact`. Take a database that has crashed after a confirmed commit. In one history its main file is deleted. In the other it is first copied to another disk, which is what `mv` does.
Both leave the same bytes in the folder, so `compact` of a new database there must do the same in both. The second was run with the real command: without the log the moved file is refused, and with it the row is there.
So whatever removes the rows in the first history loses a confirmed commit in the second.

Only a new format could differ, by encrypting the log with a key that is in the main file alone. That would not help the logs that exist.

[Another page](bad-page-keeps-its-neighbours-erased-rows.md#where-erased-rows-still-stay) has the reasons for an archive's log, and for damage.

## A reader can lock writers out

`rights/reader-locks-writers-out`. Linux gives a shared lock on any byte, and either kind of `flock`, to anyone who may read a file. So a reader can block each exclusive lock on the main file and imitate each shared one,
and no protocol on that inode can tell a reader from a live handle.

A lock file that readers cannot open would do. But only the main file's inode is common to all who use it. After that file is deleted, or the main file is renamed, linked or mounted alone, a second session would
start beside the first, and both would write checkpoints. That trades a stop for a loss. The same holds for the drop-in's program that locks its whole data file (`admitted/drop-in-file-lock-hangs`).

No cure exists while released programs may open the file. By `strace`, a salvage of 0.7.0 holds just one lock on the main file: a shared one, on byte 2^61 + 1. It needs no write access, and relies on that lock to keep the files still.
Any reader can take the same lock, and the kernel does not say whose it is. An opener that goes past the reader therefore also goes past the salvage, whose result may then lack rows.

Nor does it help to pass only a lock on the whole file. The kernel names one lock on a byte, so that one may hide a salvage's, and it keeps out the exclusive lock by which released openers know of a first opener.
The drop-in's program asks for an exclusive lock on every byte, which Linux cannot grant beside any lock of Wharf's on that inode.

A new format could refuse those programs, name a lock file for writers in the header, and go by the main file's locks only when that file is missing. A salvage would then need write access, or have to start again after a change.
That would move every lock of `attach/`, the door and the log. It was not built.

It was weighed again for 0.9.0, whose files older programs do refuse. The hole would remain whenever the lock file is missing, which is so for every closed database that is one file, and that is the script's case.
To create the lock file instead would bring back the second session beside a renamed or linked main file.

One design has no lock file: openers could exclude each other by a word in a writable mapping of the main file, which no reader can touch and which belongs to the inode.
But only the kernel's locks end with their holder in every case. A robust futex misses a power cut, and its word would be copied by `cp`. It would also not exclude a running 0.9.1. It was not built.

## A teammate forges a mark of 0.8

`rights/teammate-forges-a-mark-of-0.8`. Release 0.8 gave a mark the main file's mode, so a true one may be the owner's, and writable by a group that cannot enter the folder.
The script makes a file with the same owner, group, mode and length. With the database gone, nothing else is left to compare it with.

| sign | why not |
|---|---|
| a second link | The forger can remove the first, and `cp -al` would void a true mark |
| a write long after the file's birth | The script's file is milliseconds old, and `touch` would void a true mark |

To pass over a true mark lets a quorum's host confirm commits alone, so the refusal stays. A relay of 0.9 closes its marks to other writers, so the guard can go once no host has 0.8.

## A descriptor outlives a `chmod`

`rights/open-descriptor-outlives-a-chmod`. Linux cannot take a descriptor back. A new log would not help, since the same reader can keep the main file open, and every row reaches that. Likewise a writer that has been shut out
can still write the main file. Only a new inode shuts them out, which a backup and a restore make.

So a cure must keep later rows off both inodes, or encrypt them, which is a new format. An inode cannot be exchanged under a hard link, a file that is mounted alone, or a paused handle, which would wake and confirm commits in the old one.
What is left is to refuse every commit after a `chmod` until someone restores a backup, since a process that does not own the file cannot learn who has it open. `rights/open-descriptor-outlives-a-chmod` alone could be passed by a new log, but the row would show at the next checkpoint.
That was run: a descriptor of a closed database's main file, opened before the `chmod`, showed a row that a later session put.

## A teammate's log misses a grant

`rights/grant-misses-a-departed-teammates-log`. Only root and the log's owner can change its rights, and only root can give a file away. The reader's error now says that, with the cure (`Planted.AReaderWhomTheLogShutsOutIsToldTheCure`).

| cure | why not |
|---|---|
| Move a live session to a new log | A flusher that was paused would wake, and confirm commits into the old file |
| Refuse the owner's commits | Built for 0.7.1, in one line. The script then passes, but the `chmod` stops the service, and the reader is still shut out |
| Give the log to all, and leave the rights to a folder around it | That folder would belong to the teammate too |
| Hand the log out at the door | Readers would have to be let in at the door, where they could fill its queue. An onlooker would need a socket, and a member that runs |

## Nobody answers the door

`admitted/paused-holder-keeps-other-users-out` and `admitted/threadless-holder-keeps-other-users-out`. Memory with no name passes to another user only if a holder sends it. The only name that containers share is a file's in the folder,
and [that lost commits](../real-memory.md). `/dev/shm` would serve other users on one host, but cannot be sealed, and leaks after a crash.

The door is also why `shutil.copytree` reports an error for a crashed database's folder, after it has copied the rest (`everyday/copytree-fails-on-the-door`). A socket with no file does not reach another network namespace.
A small program, outside the engine, tried a socket in a subfolder, a link to one elsewhere, and such a link once its socket had gone. `copytree` failed on each.
To make the door only when a newcomer asks would shut out released newcomers, which do not ask, and would still leave a socket after some crashes.

## A paused first opener of a closed file

`admitted/paused-first-opener-stops-all-opens`. [A cure was built](paused-first-opener-of-a-closed-file.md), and is not finished.

## A filter that kills for a child

`admitted/filter-that-kills-for-a-child-ends-a-restore`. A process cannot read its filter, and it may kill for `fchown` or for `clone`. A restore that makes neither call changes the file's owner or group under every filter, Docker's too.

Both ways around the child were built for 0.7.1. Each passes the script, and was left out for a worse fault:

| cure | what the real command then did |
|---|---|
| Make neither call | Under a filter that allows both, root's restore took the database from its owner, who could no longer `chmod` it |
| Call `fchown` directly | Under a filter that kills for it, as systemd's `~@privileged` does, the restore ended with `SIGSYS` |

A thread cannot stand in for the child, since such a filter ends the whole process. `setfsuid` is in the same group as `fchown` for systemd, and `fork` or `clone3` would pass only this script's filter.
Whichever call comes first, some filter kills for it and allows the other.

## A restore in a user namespace shuts a team out

`rights/restore-in-user-namespace-shuts-team-out`. The new file cannot be given an unmapped group, and one that it gets from a set-group-id folder [cannot be told to be the target's](sandbox-misses-a-change-of-group.md#why-a-set-group-id-directory-cannot-help).
So it is closed to that group. To refuse would keep the promise, but would stop restores that work now, where one `chmod` from outside mends the result.
