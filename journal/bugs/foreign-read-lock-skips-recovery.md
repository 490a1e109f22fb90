# Another program's lock passed for a handle's

Scripts: `foreign-read-lock-skips-recovery` and `foreign-read-lock-passes-for-a-user`. A tester, which is a model, found them.

**How it showed.** While another program held a shared lock on the whole main file, an opener joined a dead session's `-shm` without recovering, and lost a commit. Opens were refused as
`incompatible`, and the last close left the log in silence.

**Cause.** Any lock on one of our bytes counted as a handle.

**Fix.** A lock that starts below our bytes vouches for no session, so an opener waits and then gives `busy`, naming the cause. It still counts as alive wherever that is the safe answer,
since the kernel names only one lock and a handle's may be behind it. A close reports it. The search for snapshots no longer decodes it, and the upgrade no longer takes it for 0.1.0.

**Tests.** `AnotherProgramsLock.VouchesForNoSession`, `LastClose.ReportsAnotherProgramsLock`.
