# The installed drop-in lacked `liblmdb.so`

**Found by** an independent tester (a model). Programs that ask for that name ran on the real LMDB, in silence.

**Cause.** The install left it out as a link for developers.

**Fix.** It is installed.

**Test.** `tests/packaging/installed.sh`.
