# A retry, a final read and a close vouched for a commit that the files lacked

Found by two independent testers, which are models.

**How it showed.** After `cp backup db` over a live database, the next commit rightly gave `outcome_unknown`. The guide's retry then found its work key and succeeded, and the "final" read showed the row. A close succeeded for a deferred commit of the same kind. The reopened database had none of them.

**Cause.** *Durable* passes such a commit. `settle` looks at the files, but four callers skipped all of it once they had nothing to wait for: `settle_read`, the close, `at_least` and the keyed `await_durable`. A snapshot that settles a doubt never looked. Two more turned up in the fixing: a read-only handle's `wait` did not look at the names, and a `poll` that failed did not count as a doubt. The tester of this fix then found that the feed still delivered such a commit.

**Fix.** The first flush that finds fault with the files stores its position in `doubted_from`, before it publishes. Whoever vouches for a position from there on looks at the files (`check_files_hold`). A close looks at them for any deferred commit that nobody was told of. It reports a failure after its last checkpoint, unless that has left the main file whole.

**Not chosen.** A flag alone would refuse every read after the main file is deleted, and the manual promises that those go on. With the position, only a read that is the last word on a doubted commit is refused.
To throw before the close would skip the one checkpoint that saves the commits of a deleted log.

**Cost.** One load of shared memory in each snapshot and each transaction that wrote nothing. After a deleted log, the process that was told `outcome_unknown` cannot take a plain snapshot until it has reopened.

**Pauses and deaths.** The position is set once, by compare-and-swap, and any value that a late flusher brings is at most the position of its own flush. A flusher that dies before setting it has published nothing. The simulator neither deletes nor overwrites a live session's files, so it does not take this path.

**Tests.** The suite `LostFiles`, for a copy, a replaced main file and a deleted log. Without the fix all its cases fail but one, which shows that the last close still saves a deleted log's commits.
