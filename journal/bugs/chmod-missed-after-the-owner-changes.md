# A handle that had stopped owning the log missed a `chmod`

A tester, which is a model, found it. A service opened as root and dropped its user, or root gave its files away. After `chmod o-r`, its next commit was confirmed in a log that all could read.

**Cause.** Each commit looks at the rights only if some handle is a guest of the log, and that was asked only at the open. The flush noticed the change, but the commit then checked only the names.

**Fix.** The first commit of each 0.1 s asks whether its process is a guest. After a flush that found something wrong, a handle that came as the owner checks the rights too.

**Test.** `Privacy.NoCommitIsConfirmedInTheLogOfOneWhoHasBecomeAGuest`.

**Cost.** Ten `geteuid` calls a second. If the `chmod` comes before the guest has been noticed, its next commit is written before that is seen, and gives `outcome_unknown`.
