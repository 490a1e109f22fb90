# Thousands of waits each read the log

An independent tester (a model) found it.

**How it showed.** After 10 MB of writes to another table, one of 5,000 key waits had not woken 30 s after its change. Beside 2,000 wide waits, a Node `put` stayed pending for 13 s and more.

**Cause.** A notifier's thread had each wait read the log for itself, up to the newest commit, so later ones had ever more to read. Tickets shared that thread.

**Fix.** Each round of looks reads the log once, into an index by page (`RecentCommits`), and ends at one position. A wait then pays only for the commits that changed its leaves or the root page. Tickets have a thread of their own. The script's wait ended 2 ms after its `put` was confirmed.

The index lasts for one round only. One that lasted longer would need a lock, a rule for eviction, and care for a node's rewrites.

**Cost.** A notifier may have three threads where it had two, and a round holds up to about 6 MB. Blocking waits on separate threads, and a wait's first look, still read the log themselves.

Tests: `Notifying.ManyWaitsShareOneReadingOfTheLog` and `Notifying.WaitsThatShareARoundEachFindTheFirstChangeToTheirRange`.
