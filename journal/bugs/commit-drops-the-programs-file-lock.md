# A program's own file lock did not exclude others

**Found by** a tester (a model): `commit-drops-the-programs-file-lock` and `linked-name-gets-another-file-lock`. Under `MDB_NOLOCK`, an eighth to a half of 800 locked increments were lost.

**Cause.** Each commit opened and closed the stand-in to set its time, which drops every POSIX lock that the process has on it. And a symbolic link to the data had a stand-in of its own.

**Fix.** The time is set by name, and the stand-in lies beside the link's target. It costs such a commit a look-up of the path. A process of 0.2.0 that goes through a link still locks the other file.

**Tests.** `DropInLocks.*`.
