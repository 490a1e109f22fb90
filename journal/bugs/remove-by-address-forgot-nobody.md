# `remove` with an address forgot nobody

An independent tester (a model) found it. The command said that the host was forgotten, and the primary went on waiting for it.

**Cause.** It marked the first host with that address, which had been removed long ago.

**Fix.** It marks them all.

**Cost.** If one of them is still linked, the name must be given.

**Test.** `HostList.AnAddressThatIsCalledLostMeansEveryHostThatHasHadIt`.
