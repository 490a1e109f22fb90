# Validation: by leaf first, then by value

## The problem

Only a true overlap of keys may refuse a transaction, and the check runs in the one serial section, where
150,000 commits/s leave under 7 µs for everything. Comparing values is exact and slow. Comparing pages is
quick and refuses too much.

The figures below are single runs on a 32-core guest that was busy with other builds (load average 12 to 23).
They show differences of kind, not of a few percent.

## Pages alone do not work

One transaction reads and rewrites the 10,000 even keys of a table. Four processes update random even keys and four
update odd ones, about 1,500 times a second each, with the database on tmpfs. Priority is on.

| a changed leaf means | the large transaction | longest wait on its keys |
|---|---|---|
| conflict | not committed after 444 attempts in 5 s | 4,988 ms |
| compare the values | committed at the second attempt, in 0.05 s | 24 ms |

Priority cannot save the first row: it holds back writers of the same keys, and the odd keys share every leaf.
So the page index is only a filter. An unchanged leaf ends the check, and a changed one starts a comparison.

That needs a promise from the tree: a leaf's bytes change whenever its range of keys does. A split that moves no rows
would otherwise leave an absent key "proved" by a leaf that no longer covers it. Noting the whole path needs no
promise, but then each change to a root makes every read suspect. We did not build that.

## What to compare with

| option | why not, or why |
|---|---|
| a hash of what was read | a collision commits a wrong transaction |
| a copy of what was read | a scan of a table would copy the table, so a second mechanism is needed anyway |
| **the snapshot itself** | exact, and free until something changes |

Comparing outside the serial section then takes two snapshots at once. The commit takes a second lane at the end
of the log, compares, and keeps that lane as its snapshot. This one step, `Workspace::advance`, finds most conflicts
without taking the turn, warms the right versions of the pages, and stops a long batch from pinning old ones.

Large values are compared by the number and stamp of their first page. Comparing bytes could put 1 GiB inside
the serial section because a neighbour in the leaf changed.

## Scans are noted in stretches

With one list of leaves for a whole scan, one changed leaf costs a comparison of it all. So a cursor starts a new read every
four leaves or so. The first plan was to cut the list wherever the cursor stood. That is wrong once layers are merged: an
input may have run ahead through leaves that the new stretch depends on, and they would be listed only in the old one. Each
stretch therefore starts with a seek, which lists them again.

## A wrong guess: index lookups are not free

At "a few nanoseconds" each, we first looked up the leaves of every read inside the serial section. For a million point reads:

| | time in the publishing commit's `build` |
|---|---|
| a lookup for each read | 11,150 µs |
| reads sorted by leaf beforehand, a lookup for each leaf | 83 µs |

The cost is still linear in distinct leaves. A transaction that scans tens of gigabytes and then writes will hold the
turn for tens of milliseconds. Removing that needs the pager to list the pages changed since a position.

## A million reads in random order never committed

Reads were compared in the order in which they were made. For random keys that loaded both versions of a leaf again for each of
its 18 reads, so one advance took seconds. By then 25,000 commits a second on the keys between had changed every leaf again, and
the transaction was still trying after 20 s. Priority did not help, since nothing that it read had changed. Compared leaf by leaf,
each round is a fraction of the one before.
