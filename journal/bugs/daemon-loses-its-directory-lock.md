# Closing an inherited handle closed a daemon's own descriptor

**Found by** a tester (a model): `forked-daemon-loses-its-directory-lock`. A forked child closed every descriptor, opened the data directory for `flock`, and lost that lock when it closed the handle.

**Cause.** A handle keeps its directory open across a fork, and knew its descriptor by the inode alone. The child's had the same number and the same inode.

**Fix.** A descriptor is closed only if it also has the flags that it was opened with, here `O_PATH`. That holds for the database's files too.

**Test.** `Whereabouts.ADaemonKeepsItsOwnDescriptorsOfTheDirectory`.
