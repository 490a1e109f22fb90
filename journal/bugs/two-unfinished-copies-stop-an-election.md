# Two unfinished copies stop an election

**Open. Found by** the simulator, in a search that a model ran: seed 9600339236 at commit 98fbc181. It has not been tried with real processes.

**How it showed.** After the faults had stopped, three live hosts elected nobody. Two reported commit 0, and the third had the whole log. The simulator found no loss or wrong answer.

**Cause.** Three faults came while `b` led an epoch that had not yet opened.

1. The undo of `a` met a damaged page, so `a` gave up its history and began to fetch every page.
2. `c` had fetched a whole copy, and a sync of its log failed as it installed that. So it had no history either. A relay installs a whole copy again when it starts, or during an election. But `c` still followed `b`, so it asked for a further pass, and saved that pass's progress. Its copy no longer counted as whole.
3. All three lost power before either copy had ended.

A host with no history reports an empty disk. `counted_reports` counts no reports if a majority is empty, and only a primary sends copies, so the stop lasts. `vouch` does not help, since it refuses an empty disk, and one sure voter of three is too few. What is left is `wharf cluster promote --accept-loss` on `b`.

The simulator's check is right. It lets one host at a time forget, which was `a`. The disk of `c` only failed one call.

**Why it stays.** No cure was built, since the cause was found just before the release.

| cure | verdict, by reading |
|---|---|
| Elect the one host that has a log | Unsafe. The other two may have confirmed commits that it lacks, and the record cannot tell |
| Install a whole copy again before asking for a further pass, or keep the last whole pass until the next has ended | Would cure this seed. The first must not keep a host whose installation always fails from asking anew. The second changes the saved progress. Neither helps if two undos meet damage |

**Test.** `standbys/two-unfinished-copies-stop-an-election` runs the seed, and is expected to fail. A change to the engine's steps can make it pass with no cure.
