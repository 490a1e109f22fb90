# The open issues of quorums, tried again for 0.9.2

A model went through them on real processes. The machine's load was 150 to 210 on 32 cores, as high as when they were first seen.

## Stops that were listed

| what | now |
|---|---|
| The scripts of replaced primaries and of quorums that stop | 15 were right. One was not tried, since its election went to another host than it needs |
| A lagging primary restarts during a first copy; a promotion comes just before its relay | Both were fixed in 0.9.0, and have ordinary tests |
| The primary of three dies and another relay restarts | It still stops, and must. A relay that has restarted cannot tell that its disk is not an old one, and the third host may lack a commit. The guide says so, and `standbys/death-and-restart-stop-three-hosts` shows it |
| Commits wait while a quorum is founded and etcd or a host is away | That is still meant, since [to go on lost commits](bugs/founding-among-lagging-standbys.md) |

## Rows that were never explained

**No election for 30 s after etcd's connections went silent, and 9 s with no commit.** Three clusters reached etcd over https, through a balancer. That dropped its connections in silence, and 0 to 3 s later the primary's relay was killed.
In 253 failovers the next commit came after 0.6 or 0.7 s as a rule, and after 2.6 s at worst. So the row is gone, though its cause is not proved.
A standby that was paused for 1.5 s just as the primary died did give such a stop, and starvation would do the same. It loses all its links, as a restored machine does, and is then as unsure as one that has restarted. The guide now names that.

**Waits for a change in Node or asyncio that woke late.** A program of each kind on each of three hosts waited for one key, while relays were killed or paused 45 times. Each also looked at its own host's rows every 20 ms.
Of 4,950 waits, none was still asleep half a second after its own program could see the change. The first check had counted from the commit on another host, so a standby that was behind would explain it. That row is gone too.

## Rows that stay, and now have scripts

**A primary with a very slow disk keeps its place.** The primary could hand over when its standbys sync well before it does. That was not built. The primary's disk also bears its own programs' load, which moves with the office, so a busy cluster could pass that round for ever.

**A commit on an old primary that takes a copy gives `outcome_unknown`.** The copy undoes the commit, and brings it back. To call it confirmed would rest on its nonce, which may be forgotten by then or agree by chance, if the machine was restored with its memory.
That would risk a wrong answer to spare a true but unhelpful one, so it was not built.

**SQL from a crowd on three hosts makes a sixth of the commits.** It still does. These are single runs of the gateway with `many` and a trip of 1 ms, on six busy cores.

| writers in all | 141 | 249 | 329 | 600 |
|---|--:|--:|--:|--:|
| on three hosts: commits/s | 4,234 | 2,665 | 1,346 | 632 |
| p99, s | 0.36 | 1.5 | 1.8 | 10 |
| all on the primary: commits/s | 6,603 | | | 4,973 |

The fall begins before the 256 seats at the locks are full, so it is not for want of them. A profile has no one peak: switches of task, and waiters that look through all the seats. With 600, some writers made one commit in the whole run.
By reading, the standbys' proxies take seats without joining the line for them, which would starve the primary's own. On a busier machine, 600 on the primary alone fell as far in two runs.
The guess is that transactions wait for hot rows while they hold other locks, and that the cure is to seat fewer while most of the seated wait. It was not built.
