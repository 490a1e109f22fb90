# The header's marks: closers take turns, and the receipt stays

**The problem.** A simulator that evicts the page cache at any call, and often both pauses a closer and fails its sync, found five
faults in the marks. The worst lost acknowledged commits, and was reproduced on ext4.

| | cause | cure | scenario | planted bug, and the first seed that catches it |
|---|---|---|---|---|
| A | After a failed sync, the first opener made only part of the header durable, and rested on the rest | It writes both marks again. Each mark now names its own root | `evicted-root`, `evicted-late-mark` | `header_root_not_rewritten`, 1; `losing_mark_not_rewritten`, 31 |
| B | A late closer lowered the closed mark's number. That number was used again, and its old receipt vouched for it | Closers take turns | `repeated-mark` | `closers_overlap`, 46 |
| C | A failed unlock let go of the side files too early | They are closed after the main file | `failed-unlock` | `side_files_dropped_while_attached`, 190 |
| D | One read of the header mixed two versions of a mark | Damage counts only if two reads agree | `header-changes-mid-read` | `header_judged_by_one_read`, 25 |
| E | Two readers that worked alone served different positions | They make the marks durable too, one at a time | `two-lone-readers` | `lone_readers_overlap`, 90 |

## Cause E

The guess was that a reader which works alone should not lift the floor. The traces of the three failing seeds say otherwise: one has
no lifted floor at all. In each, the page cache said "in use" and the disk "closed". The first reader recovered from the log and wrote
nothing. The header was evicted, and the second reader found a closed file, whose position is the start of the next generation.

| option | verdict |
|---|---|
| Such readers never write the header | They would still disagree, since the eviction is what changes it |
| They compare it with the disk, and refuse if it differs | A database on a full disk could then not be read at all |
| A closed file keeps the position of its log's end | It would have to follow a spent log, to cover generations that were begun after the mark |
| **They write the marks again, as any first opener does, holding the closers' lock** | Chosen. It removes a special case. Writing without the lock is not enough: that is the planted bug |

Only the last was built. A reader with no right to write can still only sync. After a failed sync and an eviction, two such readers
could differ in their position, though not in their rows. The simulator has one user, and cannot show that.

## Turns

A closer that finds the lock taken leaves, and the holder looks again after it lets go (`closer_does_not_look_again`, caught at seed
103). The holder no longer reads the header after its write, and a first opener no longer clears the receipt. The price: while a closer is
paused at its mark, others who close leave the log behind, until it wakes or a later session closes.

To plant B again it was not enough to remove the lock: that survived 2,000 seeds. A mark now holds a position that changes with each
recovery, so the repeated mark differs from the old one. The planted bug also has to make the receipt name only the number.

## The receipt

| option | an open that only reads a closed file |
|---|---|
| No receipt: each first opener writes and syncs the marks | writes and syncs once |
| No receipt: a missing log shows that the mark was synced | writes nothing. But a dead creator leaves no log either, and the remover needs its own evidence in `db-shm`, which is the receipt in another place |
| **Keep it** | writes nothing |

These were weighed on paper. With turns the receipt is eight bytes, two writes and one comparison, so it stayed.

## A file that was never finished

It used to be known by having no mark and being no longer than a new database. A search found a new one that was a block longer than that
bound, and so was called damaged. The bound could also have let a tiny database with wiped marks be made afresh. Now the first write of
the header holds a sealed mark with the number 0, and the length plays no part.

## What went

Page 1, the home, the change time and the scan of copies were format 1's evidence against torn copies. Seals replace them all.
The first opener, the closer, the header, the marks and the matching of files went from 998 lines to 896.
