# One history of numbered commits

**The problem.** A ticket was a log position. A copy that is put back uses the same positions again, so it could confirm a commit that it
lacks, and an incremental backup could build on a base that it never had. Release 0.2.4 guessed whether a file was a copy, from its time of change, the
boot and the disk, and then skipped positions by the clock. That took about 550 lines, made calls wait for the clock, and left eight known issues.

**The design** (b219242d). Commits are numbered. Each session draws a tag, and its first commit lists the epoch before it in the database's pages.
A token holds the tag and the number. docs/internals/transactions.md describes it.

## Choices

| question | options | taken |
|---|---|---|
| Where is the number? | 8 more bytes in each record; only in segment headers, with recovery counting; in the place of `previous_end`, which only an opening needed | The last. Records stay at 48 bytes, and any record tells a reader its number. An opening grew by 24 bytes |
| How does a snapshot know its number? | A second shared word beside *durable*; one 16-byte pair | The pair. With two words, a flusher that is paused between them makes readers wait or help |
| The tree's key | The tag, which finds a token in one seek; the first commit's number | The number. Rows are appended, so leaves are full, an increment stores one leaf, and the oldest row is the first. The price is a scan for a token: 110 µs for the oldest of 3,000 epochs, against 0.5 µs for a point |
| Who writes the row? | A commit of its own; the session's first commit | The first commit. One of its own would wake watchers for nothing. The newest epoch is in the root record, so a new database needs no tree |
| What does a backup's token count? | Commits; positions | Positions. Pages are stamped with positions, and nothing maps an old number to one |
| A backup beside a bulk load | Store the load's pages; let the token say how far back the next must start | The token, in one byte with eight steps to each doubling. Storing the pages would put rows that may never commit into backups |
| A ticket's position, in C and Python | A call that returns it; let the watch calls take a token | The second. A number's position is known only while its record is in the log, and a watcher already has an answer for "no longer known" |

Only the options that were taken were built. Timings are from an `-O1` build on a busy machine.

## Bare positions

A position has no room for a tag. Refusing every position from before the handle opened would break programs that ask after an ordinary close, and would still
confirm a lost one that the new session had passed. So a position is looked up in the epochs' ranges, which is exact through closes and crashes.

For copies, each session skips a random number of generations: up to 4,096 after a close, and up to 1,024 laps of the segment table after a crash. Two short
sessions then collide once in 4,096 or 1,024 times. A copy that writes gigabytes covers much of the range, so this is weaker than 0.2.4 was where its guess was right.
Wider skips would take positions past 2^53 sooner. The cure is to store the token.

An epoch must end where its own session's records end. If it ended at the log's end or at the next floor, a session that commits nothing would stretch it over
lost positions. So each opening and both marks carry the inherited end. Two planted bugs show that both are needed.

## What cannot be fixed

A machine that is rolled back with its memory, while the database is open, is in exactly the state that it was in before. Its next commit gets the same tag and number as the one
that was undone. Only something from outside the snapshot could tell the two apart, and the engine had nothing of the kind. [It now looks for signs](rollbacks.md).

## For standbys

`confirmed()` is what snapshots, tickets, watchers, backups and a checkpoint's target go by. The history needs no checkpoint, sync or header write of its own: numbers are in the records and
epochs in the pages, so a tail can stay in the log through a recovery, and undoing its pages undoes its epoch. Three things are left for standbys to do. Recovery and the last close still treat
the log's end as confirmed. The session's tag is written once, and must change with a reign. And an epoch's positions are those of the node that wrote it, so a standby's increments need a map from numbers to its own.

## Failures

- With random skips, a lost position could lie past the head, and was called made up. The simulator found it in 164 seeds. It must be compared with the session's first generation.
- An empty transaction's token names the last commit that it saw, but its position can lie past padding that is not durable. `wait` then returned a position that a later snapshot was below.
- "This page lacks room" is also true while another committer allocates it. A session took that for a full disk and forgot old epochs, at seed 605 of `copies-put-back`. Now the committer itself must have been refused.
- The planted bug in which steps of large work open no epoch survived under the focus on large transactions. It needs a session whose only commits are such steps.

## Bare positions, again

The random skips made a wrong answer rare, and not impossible. Two narrower rules were considered. To answer only for positions of the live session fails
when the copy's new session lands on the lost one's generations. To answer only for positions that this very handle gave out fails too, since a program that does the same
work again produces the same offsets. The number is the same in both histories, so no rule that sees only the number is right. `wait` and `poll` now refuse every
bare position, and `History::find_position` and its planted bug are gone. A forked child settles its parent's last deferred commit by its token too.
The skips stay, for watchers that store a position.
