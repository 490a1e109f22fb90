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

[What remains](limits.md#a-machine-that-is-rolled-back-and-commits-before-any-sign) are the commits before the first sign. None of these cures was built. The numbers are computed, for 25,000 commits a second.

| design | it mends | it spoils | it needs |
|---|---|---|---|
| 32 bits for each commit, in a ring of 256 MiB, and older tickets unknown | every undone ticket | every ticket older than 45 minutes, and all that are stored today | tickets and points of 16 bytes, new calls in each binding, a root flag |
| The same, and older tickets judged as today | undone tickets that are asked about within 45 minutes of commits | nothing | the same. Programs that keep today's token gain nothing |
| *b* bits inside today's token, which are ignored past the ring | all but 2^-*b* of those | A token of a lost or foreign history passes 2^*b* times as often. After a year that is 3 in 10 million today, 1 in 11,000 with 8 bits, and 1 in 45 with 16 | a ring, a root flag, and the same for points |
| A new epoch each minute, with no sign | all but the minute after the snapshot: 98% of an hour | The list holds 45 days. Older tickets, points and backups of a long session become unknown, as does the history of a standby that was away so long | nothing new |

So the numbers do not show that bits spoil more than they mend: the second design spoils no answer, and is the one to build. It was left out because it changes the stored format, every binding, the feed's and the backups' points and
every commit's record, which could not be done and tested for this release. The bits must come from the processor, since the kernel's can repeat, and must be in the pages, so that the other hosts have them.
With one bit for each commit, and a ticket that carries the last 32 commits' bits, the same ring would hold a day. An undone ticket *k* commits after the snapshot would then pass with a chance of 2^-*k*, which is one wrong ticket for each rollback on average.
