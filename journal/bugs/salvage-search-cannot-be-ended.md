# The salvage of a large file that is no database could not be ended

**Found by** a tester, which is a model, in the fix that made salvage look at every block for the size of a page. It showed no progress, and went on after Ctrl-C.

**Cause.** That search had no meter, since it had been a few thousand samples.

**Fix.** It reports a phase of its own, at no cost. The drop-in makes the same search before it calls a file with no known header invalid, and so reads all of such a file: a wrong guess there can make a program delete it.

**Test.** `Salvage.OfALargeFileThatIsNoDatabaseCanBeAbandoned`.
