# A handle's own checkpointer left a commit with no timeout in doubt

Found by `command.maintenance`, in which `wharf del --timeout 0` once gave `outcome_unknown` on ext4. A model repeated it under `strace`, once in 40 runs.

**Cause.** The process was alone, and had recovered a long log. Its checkpointing thread began a flush just before the commit could. A commit sits through a sync of its own whatever its timeout, but it waited for that same sync on another thread for only half of its timeout, which was nothing.

**Fix.** If the time for a commit's flush ends within a second, and no other handle has the turn to flush, the commit waits out that second. The wait has a bound because a thread that hangs in the disk must not take the others with it. So a sync that takes longer can still leave such a commit in doubt.

**Test.** `Outcome.ACommitWithNoTimeOutwaitsAFlushByItsOwnHandle`.
