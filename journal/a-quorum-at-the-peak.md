# A quorum at the peak, with power cuts

## The question

[Three hosts](where-the-time-goes-on-three-hosts.md) were timed once, and had their power cut three times. No check has emptied a voter, or made it copy a large file, while 25,000 commits a second were offered.
One machine cannot hold three such files, and cannot cut one host's power. So three machines of 8 cores are to answer this: at that load, with failovers, power cuts and an emptied voter,
is every answer right, does a sound majority go on committing, does the voter catch up, and do the relays' memory and the side files level off?

## The machines

They were AMD EPYC guests with 8 cores and 32 GiB, joined by tunnels in user space that use those cores, and were held for 10 core-hours. **S = 40 did not fit.** Each had 24 GB of disk, which held S = 15.
Only a volume of 8 GB loses its unsynced writes at a power cut, and that held S = 4. So the first two runs are at S = 15 on 0.9.0, where a cut only kills everything on a host, and the others are at S = 4 with the fixes below.

Each host had a member of etcd, and `--keep-log 512MB`. Every run offered 25,000 commits/s in all, with the gateway's faults. Either three hosts wrote with 200 processes each, or two with 300. Each row is from one run.

## What happened

**Every answer was right,** by each writing host's check of its own copy. After the second run and the last, the dumps of all three hosts had the same checksum. The waits are the medians of each second's figures, and the ranges are over the hosts.

| run | what was done | commits/s | p50; p99, ms | what followed |
|---|---|--:|--:|---|
| 1 | nothing, for 60 s | 24,830 | 9 to 15; 116 to 139 | |
| 1 | `switch` | 24,760 | 9 to 14; 121 to 136 | No second had under 23,000 commits |
| 1 | the primary's relay is killed and started | 24,410 | 8 to 41; 560 to 730 | One second had 15,300 |
| 1 | the primary's relay is killed for 8 s, and at once its successor's too | 0 | | Commits went on within a second of their return. One host undid 121 commits |
| 2 | a cut on the primary, which is back 6 s later | 21,850 | 36 to 2,950; 6,000 to 8,100 | One second had 12,000. The host had caught up 2 s after its start |
| 2 | that voter is emptied | 25,870 | 36 to 7,450; 14,000 to 27,000 | Its copy of 15 GB took 115 s, and it replayed 2.8 million commits in 21 s more. **It was made a voter twice** |
| 2 | nothing, for the last 130 s | 24,900 | 7 to 11; 89 to 98 | The backlog had gone |
| 3 | the power of all three is cut | | | The status was clean 3 s after their start, with all 890,164 acknowledged commits |
| 4 | the primary is cut off in silence, and then loses its power | 16,550 on the other two | | No wait there passed 1.07 s, and no call failed. It undid 228 commits, and had all 290,131 that it had acknowledged |
| 5 | a voter is emptied. During its copy the primary's relay is killed, and then the voter's power is cut | 24,240 | 470 to 1,660; 6,800 to 11,300 | The copy went on after both. It was a voter 61 s after it was emptied |

| the largest on any host | at rest, and under the load | during the copy of 15 GB |
|---|--:|--:|
| a relay's private memory | 40 to 77 MB | 96 MB |
| its descriptors | 25 | 25 |
| the log | 1.25 to 1.34 GB | 4.9 GB on the primary, and 1.7 GB 20 s later |

## What it shows

- **These machines have no room above the peak.** With three voters they made 22,000 to 25,400 commits/s when there was a backlog, and with two up to 31,000. So a pause of one second left waits of seconds for minutes. Their load averages in run 5 were 30 to 100, so this is no measure of the target for p99.
- In run 5 the rate fell to 13,800/s for 30 s, soon after the third voter was back, and then recovered. The cause was not traced. The guests lost processor time to their hosts, which was not recorded by the second.
- A copy makes the primary keep 40 MB of log for each second that it takes. At this pace one of 40 GB would take five minutes, and 12 GB.
- Two bugs, both fixed: [a host was made a voter while it was 100 s behind](bugs/voter-was-taken-in-while-far-behind.md), and [a relay that had just started advised a forced promotion](bugs/new-relay-advised-a-promotion.md).
