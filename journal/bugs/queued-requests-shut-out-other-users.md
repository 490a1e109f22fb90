# Requests to a paused process shut out other users

A tester, which is a model, found that one paused process with a hundred databases was enough. Another user's open of a different database then gave `busy`.

**Cause.** Each request in a paused process's socket holds a descriptor. Once a user has more of those than the sender's soft limit on open files, Linux passes no more.

**Fix.** A send that is refused for that reason is repeated by a short-lived child, which raises its own soft limit to the hard one. The program's limit does not change.

**Test.** `HandingBetweenUsers.AUserWithMoreDescriptorsInQueuesThanTheSoftLimitStillAnswers`.

That left the hard limit, and the soft one under a filter on system calls.

**Second fix.** An opener first sends a probe with no descriptor, and sends its request only once that has been read. The probe fills the sender's buffer, so `poll` says when. A paused process now holds only the requests of those who were
opening just as it stopped. The test is `Handing.ASocketThatNobodyReadsIsSentNoDescriptor`.

**Cost.** Each join wakes the door's thread twice.
