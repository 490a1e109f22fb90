# Keeping writers out of a file that `cp` is still writing

**The problem.** An open during a copy stood among the limits, beside a copy over a live database. But that proof is about a write that cannot be called back, and says nothing of an opener that has time to look.
A model that had not written it tried to refute it, and did so for copiers that append, as `cp`, `cat`, `scp` and `tar` do.

A copy of a closed file of 20 MB was paused at 40 places, and each time one row of 60 KB was committed before the copy went on. At 17 the open was refused, since the root had not come yet. At three the commit was confirmed and then destroyed.
At the other 20 it survived only because its checkpoint fitted in free blocks. Two of the three ended before the root's end: the first commit lengthened the file with zeros, after which it passed for whole. A root can lie anywhere, so in a large file that window can be most of the copy.

| option | verdict |
|---|---|
| A lease, which is refused while anyone has the file open for writing | Only the owner can ask. Wharf's other openers and a program's own descriptor look just like `cp` |
| Look in `/proc` for a descriptor that is open only for writing | It misses other users and containers, and costs much in a crowd |
| Refuse a file that has changed in the last seconds | A paused copier passes, and every finished one is held up |
| Never use the blocks that a short file lacks | A sparse copy ends with a truncation, which cuts off all that follows them |
| A note of the length in the header's reserved bytes | Earlier releases call those damage, unless a flag shuts them out of every file |
| Refuse a file that ends before its root's end | Chosen. It needs no format, and serves crashed files and those of any release |
| The closed mark gives the length, in eight bytes that meant nothing | Chosen, for the spare room past that end |

Only the last two were built. All 40 opens are now refused. A read-only handle becomes an onlooker, so a file that was cut short can still be checked, dumped and salvaged, and no writer can join its session.

**The length must never be above a sound file's.** The closer therefore allocates the headroom before its mark, whose sync serves for both, and the length counts only with the receipt that follows that sync.
A session can shorten a file that is still marked closed, when a full disk has no room for its log, and a paused closer can write its mark at any later time. So that session cannot void the length by changing the mark.
The length is bound to the header's tally instead, and the session stores a new one first.

**The price.** A file that lacks only some of its spare room used to take commits, and now needs a salvage, or `truncate` to the length that the error names. A last close makes one more `fallocate`.

## A database that keeps its log

An archived database, and any host of a cluster, is never marked closed, so it had no length, and neither had its log ([the bug](bugs/unfinished-copy-with-a-kept-log.md)).

| option | verdict |
|---|---|
| Put the lengths in the in-use mark | Any user may write that mark, so a late closer could undo a newer one |
| Put them in the log's last record | A record takes room that a full disk lacks, and a standby's log is not its own to add to at will |
| Put them in block 0, past the header | Pages of 512 bytes leave no room there |
| Let the first opener replace a copied log with a new file | It covers a crashed log too, but not the main file, and the open would copy the whole kept log |
| Write the losing closed mark again, with both lengths | Chosen. Only the holder of the header's turn writes that mark, and it keeps its number, so it still loses |

Only the last was built. The lengths are bound to the tally and to the in-use mark, so a session that marks the file anew voids them, and its own last close records new ones.
A newcomer can join the closer's session, and shorten the file under the same mark. So every truncation now stores a tally first.

My first version bound every length to the in-use mark if the header needed its log when it was measured. That is so just before an ordinary close too, and two of the old tests failed.

## A copy that is still empty

Between its `open` and its first `write`, `cp` has made a file of no bytes. A program that may create its database makes one there, commits, and loses that commit when the copy arrives. I reproduced it with a copy from a pipe. With `create` off the open is refused.

No test is sure to tell that file from one that `mkstemp` made for Wharf to fill. Both are new, empty and open for writing in some process, which in both cases may be another than the opener. Their modes can be the same.
Building the database in a new file and renaming that over the name would keep the commit, but then the whole copy would vanish though `cp` succeeded. And an opener that comes a moment sooner finds no file at all, must create one, and is then
[copied over](limits.md#a-file-is-copied-over-a-live-database). So a test that told the two empty files apart would move the loss by that moment, and not remove it.

## What is left

There is [a limit](limits.md#a-copy-is-opened-before-it-has-ended) for a copier that sets the length first, and for files of earlier releases. The spare room of a crashed file has no record either, nor has the headroom that a close on a full disk adds after its mark.
A kill can fall between any growth and its record, and a record that came first would refuse sound files. So some such case must stay, though a record after each growth would make it rarer. That was not built.

**Tests.** Those of `UnfinishedCopy` failed before. `WithoutFallocate.AFileThatHasLentItsHeadroomIsNotTakenForAnUnfinishedCopy` fails without the new tally.

A model that had not written this tried to refute it. In `/proc`, `cp` has the empty file open only for writing, and a lease is refused while it does. The first misses other users and refuses a program's own `open(path, "w")`, and the second serves only the owner. Either would shorten the window of a slow copier, and neither removes the loss.
