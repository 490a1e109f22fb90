# Format 3, and the upgrade to it

## The problem

Five known issues came from older releases sharing a file with newer ones. Each fix had to work beside code that lacked it, which left allowances for 0.2.0 in the
checkpoint's pace, in large transactions and in opening. A `SELECT` by a SQLite program deleted `db-wal`, and with it 100 of 100 confirmed rows. LMDB called our
file invalid, and some programs then deleted it.

A new layout of the shared memory would keep an older process out of a live session, but not away from a closed file. So the format's version changes.

## The header

LMDB 0.9.24 says `MDB_VERSION_MISMATCH` if bit 3 of byte 10 is set and its magic number is at offset 16. Byte 10 is inside our version, which older releases must still find at
offset 8. The version 0x80003 would do, but they would print "524291". 3,000,000 has that bit too, and reads as a 3. All three old releases say "has format version 3000000, but this
Wharf reads version 2 (or 1); upgrade Wharf", and change no byte.

Flags stand in the identity, both marks, each opening and the root. docs/internals/format.md says which of them each planned addition would take.

## Upgrading format 2

Only the last option was built. The others were weighed by reading.

| option | for a closed file | for a crashed one |
|---|---|---|
| copy, as from format 1 | needs room for a second file, and its owner | the same |
| keep the old recovery in the engine | one write | the engine keeps trailers, `-shm` and a log with one copy for ever |
| translate the old log into a new one | one write | twice the log's room; commits have no numbers; entries are sealed to positions that the longer opening would move |
| **a reader of the old log, feeding the checkpoint's own writer** | one write | chosen |

The two old logs differ in few places, so one class reads both. `ZoneWriter` turned out to need only a `RootWriter`, and no session.

Each piece names its root in the *old* header, as a first opener of 0.2 did. So every state on the way is a database that 0.2 itself recovers, and a full disk is met with small pieces in the reserve that 0.2
kept. One piece for the whole log would have been shorter, but could reuse no block that it frees.

On a file of 730 MB with a log of 360 MB, one run each on a busy machine: the upgrade took 3.9 s and 26 MB of memory, and the file grew by 2.5%. The recovery and checkpoint of 0.2.4 took 2.7 s.
A read-only open took 0.4 s. Closed, the same file was upgraded, opened and closed in 15 ms.

### Who removes the old side files?

They can go only once the new header is durable. The upgrade from format 1 left the sticky bit on the main file until then, but only the owner can set that, and any writer may upgrade in place. So the header has a note, with
a fingerprint of the log that was emptied. It now serves both formats. `-wal` and `-shm` are SQLite's names, so an empty file with no flag is no longer taken for ours.

### Readers

The plan was that any lock on an old file holds up its upgrade, since the kernel names only one lock on a byte, and our reader's could hide an older one. That holds. But if our readers kept a lock, a monitor that
starts first after a deployment would keep every writer out until someone stopped it. So a reader locks the file only while it opens. Each new snapshot compares the header with the one that it opened, and every page is
verified anyway. That removed a thread, and the lock lengths that told readers apart.

The price: an open snapshot of format 2 ends once the upgraded file reuses its blocks, and an older release's writer is no longer kept out. Both give an error, never other rows. Tried with each old release as the writer, closed and crashed: 18 of 18 readers were told.

A lock on the old *log* holds up the upgrade too. An opener of 0.2 that is paused after it has seen a live session holds only that, and never reads the header again. The copy from format 1 hid this, since it changed the inode.

### What went wrong

- The first opener made a doubtful header durable by writing the marks again. If the upgrade's write-back failed and the page was evicted, the rest of the sector was format 2's again. Reading found
  that for the identity. The simulator found it for the note, in 2 of 6,364 seeds. The whole sector is now written.
- The test of a root that comes back relied on the page that was leaked for 0.2.0. It now takes that page from the free list, and still fails without the check that it protects.
- The script for "salvage calls a sound header damaged" passed with no fix, because it deleted `-shm`, which had become `-note`. With that name it failed, until salvage told a damaged note from an absent one.

### Checks

| what | result |
|---|---|
| 93 databases of the real 0.1.0, 0.2.0 and 0.2.4, 73 of them killed under load: read, checked, backed up, restored, salvaged and upgraded | each equals what its own release recovers |
| 49 of those upgrades killed at a write or a sync while the file was still old, and a copy given back to the old release | it recovers the same rows, and its `check` passes |
| 80 power cuts on ext4 and XFS, with three openers on each of four crashed files of format 2 | of 251 interrupted files, 60 were still of format 2; no row or commit was lost |

## A torn copy of format 1 cannot be detected

Take a closed database with pages A and B, and a commit that changes both. A copier reads B before the commit, and the header and A after the close. The copy has the new header, the new A and the old B.

Now take the same database, and a commit that makes only the change to A. Let A's entry be the first in both records, so that it gets the same stamp. The header's floor is the start of the next generation in both cases, and page 1 has only
the position at which the log ended. That position can be made equal too, by a longer entry for A or by a change to a page that is then freed, and the log that could explain it is gone after a close. No page of format 1 holds
another's stamp or checksum, and nothing counts a commit's pages. So the torn copy has the bytes that a reader uses of a sound database, and any rule that refuses the one refuses the other.

A copy that is read front to back has pages that are newer than its header, and is refused. Formats 2 and 3 tie every block to the root by digests.

## A file that is copied over a live database

`cp backup db` keeps the name and the inode, by which the engine knew its file. 30 of 30 later commits were confirmed and lost, and checkpoints ruined the copy.

| option | why not |
|---|---|
| the file's time of change | checkpoints move it too |
| read the header at each commit, as 0.2.4 did for its note | a call for each commit, and a copy can still land during the flush |
| the header's tag alone | misses a copy that was taken earlier in the same session, and a file that is no database |
| **the tag and the newest root, after each flush's sync and before each write** | chosen: two cached reads for each flush |

The flush does not fail when it notices, since its waiters would retry until their timeouts. It sets a shared word, which each of them reads.

A trial with a copy of the whole folder, taken twenty commits earlier, got past that: the main file was the same, and only the log had gone back. Twenty more commits were confirmed behind the gap, and the next open was refused.
So a flush also reads the header of the last record before it, and treats its absence as damage to the log.

Two cases stay. A writer that is paused between its look and its write can harm the copy, since no write can be called back. And a copy that was taken since the newest root, and is put back during the next piece,
undoes that piece's writes unless someone looks while the file is cut short. Seals then report those pages as damaged.

## What the review expected to go

A review of 0.2.4 listed the mechanisms that each cure would make needless. This is how they stand in 0.6.

| cure | gone | kept, and why |
|---|---|---|
| State in real memory | the checks for stale state and of the index, the locks for btrfs, the canary, the rereads | `Witness` is now only the note that outlives a kill |
| Two copies of the log | the trailers, but in the reader of old logs | `log/damage`, since a live log that is cut short or overwritten loses both copies. The header's note, which refuses an older log |
| Format 3 | the allowances for older releases | the locks by which an upgrade waits for them |
| One history | `put_back`, `disk_tag`, the trial restores | |
| Four rules on rights | group lookups, and over half of `side_files` | `rights` and `output` lost a quarter each, where two thirds were expected |
| The zeroed log | `shedding`, the session in memory, `was_never_stored` | |
| Lines that link to older lines | | That was not built: [trays](trays.md) took its place. So `map_probe` and the ways around damage stay |
| Locks on a thread of their own | | `parking` is that cure now, and `Company` marks a handle that needs no lock |
| Marking a live file whole | | [Not built](closing-at-exit.md), so `log_copy` stays |

`ops/fork_guard.h` stays too, since the manual promises an error to a child that returns from a callback.
