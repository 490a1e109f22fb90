# Sweeps that get somewhere

## The problem

Format 2's first sweeper listed and sorted every entry of the backlog before its first write, and loaded all of a group's entries before
it joined them. Reproductions showed three results. Short-lived writers displaced each other's sweeps for ever (73 takeovers and no reset
in 55 s). A service with 50 KB of hot rows was killed in a container of 128 MB. And a sweeper that lived 100 ms never wrote anything.

## Options

| option | |
|---|---|
| Renew the turn inside the sort | Tried by whoever found the fault. It did not cure it |
| Bound a sweep's target to one window | Not built. Listing 128 MiB is still the first thing that each successor does, and a hot group's entries are still all loaded. The controller would also see a long backlog as far *ahead* of the sweep, and delay commits in full |
| Look up every page number in the index | Not built. It needs no list, but costs as much as the file is large |
| **List pages from the index, and follow each page's chain** | Chosen. The index has a fixed size, and a chain ends at a whole entry, which comes after 32 at most |

A short backlog is still listed from the log, since reading 16 MiB of index would be most of a one-row session's close.

Three smaller changes came with it. A holder's first piece ends after 20 ms of work, and later ones double. A handle that closes publishes
a piece. The patience that a displaced holder asks for is shared until the next root, where it used to be lost with the handle. We did not
measure them apart. Together, the displacing writers reset the log with no takeover, and the hot rows ran within 128 MB.

**The window follows a small database.** With 128 MiB, a 20 MB table in a container of 128 MB kept reading its own log back from the device.
With a window of the database's size, and at least 24 MiB, it read 37 MB while 300 MB went through the log.

After the gateway was killed on 2 GB with a backlog of 173 MiB, reopening took 0.27 s and the last close 0.79 s (one run, ext4). A fifth of
that is waiting for memory, as chains are followed. The first sweeper had taken 2.2 s for 249 MB, of another workload.

## What we got wrong

- **Closers rested.** A closer took the turn, listed the pages, found the sweep ahead of its pace, and left. One-row writers then ran at 201 a
  second against 671. Now a commit wakes a sweeper only if the sweep should write, and a closer does not rest.
- **Waiting for the holder's write-back was not enough.** The simulator's new check of wasted writes failed on a slow disk in 2 of its first 5 seeds.
  Queuing a sync behind the holder's left 1 in 65. That one was a committer who had made room in the log, and gone off with the turn and half
  a piece. It now hands them to its background thread.
- **A thread slept through the room that it wanted.** In one slow-disk seed a committer waited 620 ms for its handle's mutex while other threads
  reset the log four times, and timed out. It now looks at the horizon while it waits.

## The cap on old versions

One snapshot expired for each sweep, and only after a sweep had tried merging. With ten leaked for each sweep, a cap of 8 MiB gave 356 MB.
Now each piece checks, and as many expire at once as seem to hold the excess. A snapshot is weighed by the log between it and the next, not
counted, or one leaked snapshot would take half of the young ones with it. We dropped the trial merge: it would rewrite the whole database to
spare a snapshot that is near the cap anyway.
