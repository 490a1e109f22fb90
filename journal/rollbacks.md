# A machine that is rolled back with its memory

Models made the change and the measurements.

## The problem

A restored snapshot goes on in the session's epoch, and gives the undone commits' numbers to new ones. So it confirmed their tickets, held their points, and built increments on their backups.
[An earlier entry](losses-that-stay.md#a-machine-that-is-rolled-back) weighed only cures that need no sign. But a real restore nearly always leaves one, and a new epoch is a cheap answer to it.

## The signs

| sign | options | taken |
|---|---|---|
| The clock is set | One setting for the session; one for each committer; both | Both. With only the session's, two processes that disagree, as under libfaketime, begin an epoch with every commit. With only its own, a handle that is opened after the restore has nothing to compare with |
| A new VM generation | `/dev/vmclock0`; a netlink socket; every reseed; every device event; a reseed and an event together | The last. The device was absent here. A socket tells a new handle nothing about the past. Reseeds alone come every minute, and events alone with every container |
| A lost link | Each one; one a minute; a burst, and then one a minute | The last. A link that fails each second would push out all 65,536 epochs in 18 hours. With no burst, an earlier loss delayed the epoch by a minute in 5 of the test's 15 runs |

Linux shows no process the generation. Its driver reseeds the kernel's random numbers, and since 6.11 the vDSO's `getrandom` copies the count of reseeds into the caller's state, with no system call.
That state's layout is not promised, so one of another size is left alone, and a test checks that 200 states agree. The count of device events is a file, which is read after a reseed and at most ten times a second otherwise.
That the driver sends an event was a wrong guess, since only Linux 6.8 and some vendors' kernels do. So [a reseed that comes too soon](bugs/announced-restore-went-unheard.md) is a sign too.
A kernel that is not told of the restore repeats its random numbers, so the date is mixed into the tag.

No real machine was restored. The trial used the kernel's own reseeds, and a file mounted over the count of events, with 100 commits a second for 130 s.
With no events there was one epoch. With an event before every commit, new ones began after 56.3 and 117.7 s. All 25,000 tickets were confirmed afterwards.

## Several epochs in a session

The list of epochs already had room for them, so no format changes. What changed is that a session could answer for its own commits from shared memory. Now it can only until its first new tag.

- The first commit of an epoch may not be durable, and several epochs may begin within one flush. So the pages are read as of the last *ordered* commit. A ring of recent tags in shared memory was the other choice, but it can overflow, and a ticket whose tag has left it would be called lost.
- Padding can come between a draft and its record, and a backup can be taken just there. The old epoch then ended before that backup, whose increment was refused. So a commit that ends an epoch is built again if its position moves. The planted bug takes 416 seeds.
- The feed and the ticket each read the tag for themselves. A build now reads it once.
- A relay that finds its numbers given out twice noted the session's tag, which may now be a later one. It notes the commit before them.
- Each step of the clock now ends an object of the archive. That showed that the search by uptime passed over an object whose two ends had different settings, and so left the right point out of its advice.

## Cost

One thread's processor time on a database in memory, as the best of 40 rounds, in three runs on a busy machine.

| | |
|---|--:|
| looking for signs, in each build of a commit | 70 to 88 ns |
| reading the count of events | 8.6 µs |
| a whole `update` of one row, for comparison | 14.6 to 19.8 µs |
| what an `update` that begins an epoch takes more | 2 to 3 µs |
| `poll`, before and after a session's first new tag | 75 to 120 ns, and 174 to 257 ns |

## Random bits

The signs leave the commits before the first of them, and all commits if none comes. Only an input from outside can tell the restored machine from its first run, and the processor's random numbers are one.
So commits draw a *nonce*, which names carry and the database keeps. [What remains](limits.md#a-machine-that-is-rolled-back-and-commits-before-any-sign) is in the limits.

### Where the nonce is kept

| design | verdict |
|---|---|
| In each record's header, and spilled into a page every 256 commits | It costs almost nothing, and is exact. But the commits since the last spill would have to be carried by hand through roots, backups, copies, shipped commits and the archive's names, or a commit's point would differ between hosts. Not built |
| In a page for each writer | No page is hot, but a snapshot must search them all for its last commit, and every commit gains an entry |
| In one tree, with every commit | Exact, and pages reach backups, standbys and archives by themselves. But its last leaf is hot for every writer |
| In one page, to which every commit appends without reading it | Chosen. It is as exact, and is an ordinary entry in the log. [It costs 72 bytes](short-turns.md#nonces), and nobody has to keep up with the page |
| In one tree, unless a nonce was drawn in the last 250 µs | Chosen at first, and taken back. A lone writer pays with each commit, beside a sync that costs far more. Under load about one commit in ten does |
| A new epoch each minute, with no sign | It mends all but a minute, and the list then holds only 45 days. Older tickets become unknown |

Sharing rested on the uptime moving by 500 µs while a machine is stopped, saved, restored and has faulted its memory back in. A hypervisor can hide that gap, and the next commits then confirmed the undone ones' names.
No real machine was restored. The test stops a program and puts back its files and shared memory, also with clocks that stand still.

### Cost

These figures are of the two designs with a row for each nonce. The gateway at 25,000 commits a second on 50 MB in memory, in three runs of each in turn, on a machine that was overloaded by other work. The bytes are the log's, of one copy.

| | no nonces | one in 250 µs | one for each commit |
|---|--:|--:|--:|
| deferred commits: bytes for each | 485; 492; 498 | 499; 501; 503 | 683; 686; 690 |
| deferred commits: processor time for each, µs | 39.5; 42.3; 46.7 | 45.9; 47.3; 49.6 | 52.8; 59.2; 59.3 |
| durable commits: processor time for each, µs | 73.8; 82.1; 86.2 | 72.6; 72.9; 85.8 | 74.0; 80.1; 100.7 |

A deferred commit costs more because its ticket needs the nonce that it shares, so it reads the tree's last leaf, which has usually changed. A durable commit does not.
The rate at saturation was lost in the noise.

### How many bits a name can carry

A point has 128 bits, so it takes the whole nonce, over the low 24 bits of its tag. A ticket has 61, and programs store it as one integer, so it could not grow.
Once a commit's nonce is forgotten, all 2^*b* values of its ticket's part must pass, or a good ticket would be refused. So with *N* such commits a foreign ticket passes with a chance of *N* 2^*b* / 2^61. These figures are computed.

| design | an undone ticket passes | a foreign one passes after a day, and a year, at 25,000 commits a second | good tickets that are refused |
|---|---|---|---|
| No bits | always | 1 in 10^9; 1 in 3 million | none |
| 32 bits, and older tickets unknown | never | never | all that are older than the ring |
| 16 bits | 1 in 65,535 | 1 in 16,000; 1 in 45 | none |
| 8 bits | 1 in 255 | 1 in 4 million; 1 in 11,000 | none |
| 16 bits at first, and one fewer with each doubling past 2^28 commits, down to 4. Chosen | 1 in 65,535 at first, 1 in 4,095 after a day, 1 in 15 after a year | 1 in 60,000; 1 in 20,000 | none |

I first hoped to show that bits spoil more answers than they mend, and so to leave them out. That is false for any database whose commits all fit in the ring, where they spoil nothing.
A backup's token has 54 bits and takes up to 10 in the same way. Its base is found by position, so each row has one. On a cluster's host the rows have the primary's positions, so there the session lists its last 255 tokens in shared memory, which is rolled back with the machine.

### Older releases

Release 0.8 does not know the tree, and would take its pages for leaks. A root flag and the backups' page format keep it out. A crash before the first root with the flag, or an archive's log, could still give it those pages.
So the root record has a copy of the epoch's tag, which only newer releases update. If the two differ, the tree counts as leaked. A cluster draws its first nonce only when the primary's relay has a link to every host, and all are newer.

The archive stores each commit's nonce, and a base's, in bits that were zero, so that it spells points as everything else does. The names of its objects keep the bare tag, which releases compare. A nonce cannot be read from a commit's deltas, so the archiver asks the database, and stores none that this has forgotten.

The signs stay. They cost little, and they protect names whose nonces have been forgotten.
