# A feed that had filled the disk never expired

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** Commits and checkpoints gave `no_space`, though the whole feed was past its age. Also, the feed missed the drop-in's count when only unfed tables changed, `--since` with `--follow` printed earlier commits, the guide's `undo` spoiled a counter that others had reset, and `31 Dec` in January meant the future.

**Cause.** Trimming made a new volume before it freed any. The count was an event only beside others. The time was looked up once. `undo` never looked at others' writes.

**Fix.** After `no_space`, a commit or a checkpoint expires those commits in place. The count is an event by itself, the command skips earlier commits, `undo` returns such counters, and a future date needs its year.

**Test.** `NoRoom.AFeedThatFilledTheDiskStillExpires`, `TinyFeed.CountsTheCommitsToOtherTablesToo`, `Times.WithNoYearAreNeverTakenForTheFuture` and `examples/undo.py`. `--since` was checked only with the tester's script.

**Cost.** Where the drop-in's table is fed, every commit enters the feed.

**What is left.** An erase from a fed table needs a page for its event. On a full disk that could come only from commits that the feed has promised to keep, so it still gives `no_space`.

No reserve can cure that. Each overwrite adds its row to the feed, which keeps it until `--keep` or `--keep-size` is reached, so overwrites within those limits need room without bound. A reserve only moves the first refusal.
The other choice is to drop commits that a consumer has yet to read, which turns a refusal into a loss. A `--keep-size` that fits the disk avoids both.
