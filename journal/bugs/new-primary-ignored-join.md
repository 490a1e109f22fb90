# A primary from just after `init` ignored `--join`

An independent tester (a model) found it. A machine was put back to an image from before its standby had joined. Half a second later it read an old row and confirmed a commit, though its successor was in `--join`.

**Cause.** A list with no other host was taken to prove that the cluster was new.

**Fix.** That exception is gone.

**Cost.** A new primary that nobody has kept open waits for every address in `--join`, or for its removal.

**Test.** `HostMachineTest.APrimaryThatListsNobodyWaitsForItsJoinHoweverLongThatTakes`.
