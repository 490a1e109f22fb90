# A quorum's copy started over when the primary's relay restarted

A tester (a model) found it. The guide promises that a copy goes on if either relay is killed.

**Cause.** To go on, the primary must know where in its own log the standby's pages were read. It knew that only from landmarks, which a quorum's relay cannot save, since its files may be replaced with another host's.

**Fix.** The kept log says where each of its commits ends, and is replaced with the files. The primary now asks it first. A copy still starts over if the relay restarts and the log no longer reaches back to the copy's start.

**Test.** `Copies.GoOnByTheKeptLogIfThePrimarysRelayRestartsWithNoLandmark`. A copy of 4 GB [at the peak](../a-quorum-at-the-peak.md) went on too.
