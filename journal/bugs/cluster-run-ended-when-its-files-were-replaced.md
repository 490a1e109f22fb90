# `wharf cluster run` ended when its host's files were replaced

**Found by** a tester, which is a model, in an unreleased change (77773f8f).

**How it showed.** A primary's relay died, and its host took a new copy. The command exited with 6, so that host had no program at the next failover.

**Cause.** A read of replaced files now gives `incompatible`, and the command expected only `busy`.

**Fix.** That error too counts as no answer, after which the command opens the new file. It costs nothing.

**Test.** `OneHistory.AProgramRunsAgainOnAPrimaryWhoseFilesWereReplaced`.
