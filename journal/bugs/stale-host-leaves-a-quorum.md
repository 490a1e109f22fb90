# A host with old files could `leave`, and end the quorum

A tester, which is a model, found the first on the real programs. The second came from reading.

| how it showed | cause | test |
|---|---|---|
| Between a second `init --etcd` and the start of its relay, `leave` succeeded on a host that had been removed. That host gave old rows and confirmed commits, and the new cluster's record was deleted | A record that is only reserved names nobody, so any host passed | `ARemovedHostCannotLeave…` |
| The last member left with an old disk, and nobody was told that commits were lost | Only its name was checked | `TheLastMemberCannotLeaveWithAnOldDisk` |

**Fix.** `leave` compares the files' last commit with the one in the record, as an enrolment and an election do.

**Cost.** A last member with an old disk needs `promote --accept-loss` first. A disk that is old, but from the last epoch, still passes, as it would in an election with one voter.
