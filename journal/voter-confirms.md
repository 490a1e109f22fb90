# A voter of three confirms by itself

## The problem

Only the primary counted a majority. So a standby's fresh read took two round trips, and so did a forwarded commit: one to be ordered and sent back, and one for the acknowledgement and its answer.
Of three voters, the primary and any standby are a majority already.

## The rules

The primary tells each voter how far it has synced, in a new message that relays of 0.8.0 are not sent. Each rule went into the Spin model first, with the mistake of leaving it out.

| rule | without it | in Spin | in the protocol's simulator |
|---|---|---|---|
| A fresh read waits for all that the primary had synced | It misses what a standby has shown | 18,000 states | seed 64 |
| A standby counts its sync only once new bytes have arrived | A restored machine confirms a commit that was lost | 9.9 million | no seed of some thousands, so a chosen test |
| Only voters of two or three are told | A minority confirms | 2 million | seed 20 |
| A read's shorter wait needs sure voters | It misses what a voter confirmed before it lost its disk | 770,000 | no seed of some thousands, so a chosen test |

"New bytes" had to be made exact. A message that the relay reads after its sync may have been in the socket when the image was taken. So the relay notes how many bytes have reached the machine, read or not, and waits for one more.
Under load the next is some microseconds away. A lone commit may see none, and then takes two trips as before.

The first rule alone, as in the prototype, had a cost that the study missed: with the standbys' disks stalled or full, one commit that only the primary had synced would stop every fresh read.
So a read is also released once every voter has answered its round, is sure, and has synced nothing unconfirmed. What remains is that reads wait if one standby is dead and the other cannot sync, since the dead one may have confirmed more.

The same rule hid a planted mistake from the seeds. A fallback sender that outlasts its term now gives a stale read only among five voters, so a chosen test has that.

## Hosts with no vote

Each got every round, though no commit waits for its answer. They now share one message every 250 µs, unless their own programs have lately read or written.
With five voters and twelve others at 1,000 commits/s, the primary's relay made 102,000 writes where it had made 133,000, in one run each on a busy machine. Its CPU showed no change at that rate, and the median lag rose from under 0.1 to 0.7 ms.

## Figures

On a busy machine, with 1 ms added to the round trip, the median of a voter's fresh read fell from 2.9 to 1.5 ms, in one run each.
