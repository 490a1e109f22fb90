# A stranger hid a host's mark by giving its name up

**Found by** a tester, which is a model, and shown by a script of the known issues.

**How it showed.** A local user held the mark's name in `/var/tmp`, so the relay's mark got a random ending. He deleted his file while the relay was down. Once the host's folder was lost, a program created a database there and confirmed commits.

**Cause.** Readers listed the directory only while the usual name was taken.

**Fix.** Every open of a database that is in no quorum lists `/var/tmp` once. [The options](../marks-and-who-is-believed.md#a-name-that-a-stranger-has-taken) have the cost.

**Test.** `UsersMarks.AStrangerWhoGivesAMarksNameUpHidesNothing`. Its neighbour demanded that the status fail beside such a name, and now demands that it does not, since the mark is safe.
