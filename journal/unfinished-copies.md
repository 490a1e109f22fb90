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

**What is left** is [a limit](limits.md#a-copy-is-opened-before-it-has-ended) for a copier that sets the length first, and for files of earlier releases. The spare room of a crashed file has no record either, nor has the headroom that a close on a full disk adds after its mark.
A kill can fall between any growth and its record, and a record that came first would refuse sound files. So some such case must stay, though a record after each growth would make it rarer. That was not built.

**Tests.** The four of `UnfinishedCopy` failed before. `WithoutFallocate.AFileThatHasLentItsHeadroomIsNotTakenForAnUnfinishedCopy` fails without the new tally.
