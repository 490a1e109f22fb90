# A quorum's old marks stopped a later lagging standby

A tester, which is a model, found it on the real programs.

**How it showed.** A host was removed while it was down. After `leave` and `init --lagging` it joined with an empty folder, and its relay made it a member of the quorum that had ended.

**Cause.** Its outer marks named only the database. They could not tell files from after the quorum from those from before it.

**Fix.** A member also notes the tag of an epoch that its quorum has opened, beside each outer mark. Files that have that epoch and are in no quorum have been through `leave`, so the relay deletes the marks.
Each enrolment deletes the tags first, since they may be an earlier quorum's. **Test.** `OldMarksGiveWayOnlyToFilesFromAfterTheirQuorum`.

**A gap, found by the simulator.** A passing error put a quorum's mark in `/var/tmp` too. It never got a tag, so the marks could not give way. It gets one at the relay's next start now.
**Test.** `sim.regression.AMarkInTheLastPlaceGetsItsEpoch`.

**Cost.** Two more small files on each host. Marks of 0.7.0 have no tag, and still need the operator. So do those whose epoch has been forgotten.

**Not chosen.** To delete the marks at any copy from a lagging primary would let a machine that was put back gain a standby. Times cannot order the two either, since an old primary may be promoted later.
