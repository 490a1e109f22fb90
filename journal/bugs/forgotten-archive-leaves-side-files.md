# A last close left the side files if an archive was forgotten during it

The simulator found it, with seed 2043251623 of release 0.6.0.

**Cause.** The closer decided that the log must stay, and became a user again for its checkpoint. The handle that gave up the log saw that user, and left the close to it.

**Fix.** The closer asks again once it has stopped being a user.

**Test.** `Nodes.ALogThatIsGivenUpDuringTheLastCloseIsRemoved`. The seed no longer showed the bug even before the fix.
