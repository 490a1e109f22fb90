# Requests to a paused process shut out other users

A tester, which is a model, found that one paused process with a hundred databases was enough. Another user's open of a different database then gave `busy`.

**Cause.** Each request in a paused process's socket holds a descriptor. Once a user has more of those than the sender's soft limit on open files, Linux passes no more.

**Fix.** A send that is refused for that reason is repeated by a short-lived child, which raises its own soft limit to the hard one. The program's limit does not change.

**Test.** `HandingBetweenUsers.AUserWithMoreDescriptorsInQueuesThanTheSoftLimitStillAnswers`.

**Left.** The hard limit still applies. So does the soft one under a filter on system calls, which might kill a process for starting that child.
