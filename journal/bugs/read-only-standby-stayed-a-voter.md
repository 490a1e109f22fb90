# A standby with a read-only disk stayed a voter

A tester (a model) saw it in a third of its runs. After a restart of the primary's relay, the election then waited for that standby.

**Cause.** Such a standby refuses each commit, loses its link, and makes another. The primary forgot its stall with each link, and took the first acknowledgement on the next for progress. So it was never away for 5 s.
This was read from the code and the logs, and the simulator shows it. The tester's script did not fail in 14 runs before the fix, so it proves nothing about it.

**Fix.** A standby that lacks commits as its link opens is not fit until it has synced more.

**Test.** `Protocol.AVoterWhoseDiskTakesNothingIsDroppedThoughItKeepsMakingNewLinks`.
