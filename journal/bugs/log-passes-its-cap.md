# With no fault, the log took twice its cap

**Found by** a tester (a model): `core/log-passes-its-cap`. With 32 writers and a cap of 32 MiB, the log took 60 MiB.

**Cause.** Each handle's filler held a free segment of its own across its pauses. Commits cannot take a held segment, so they lengthened the file.

**Fix.** A filler announces its segment, counts the free ones that are held, and gives way if those are more than a 32nd of the cap, or than one. Two that start together may both
give way; the next generation asks again. With a small cap a paused filler stops the filling, which slows flushes and stops nothing.

**Test.** `Checkpoints.AndManyFillersKeepTheLogWithinItsCap`.
