# An exit beside a slow SQLite commit left the log

**Found by** an independent tester (a model). The main file alone did not open afterwards.

**Cause.** An exit gave other threads one second to leave their calls.

**Fix.** Time in a commit, a checkpoint or a close does not count, up to the disk's 30 s. A cluster's member keeps its log anyway, so its commits are not waited for.

**Test.** `sqlite.exiting`.
