# Strangers could forge and block a cluster's marks

An independent tester (a model) found three routes on the real programs.

**How it showed.** An empty file in `/var/tmp` made every promotion fail. A stranger overwrote a version mark, and the primary stayed shut. A teammate's hard link passed for a quorum's mark, and shut a private database.

**Cause.** A mark was written under a fixed temporary name, took the main file's mode once, and was judged only by its owner.

**Fix.** The temporary name is random, and the mark keeps it if a stranger has the usual one. Only its owner may write it, its other rights follow the database's, and it must hold the path.
The tests also left their marks in `/var/tmp` for good, about 24,000 in 90 minutes. Their temporary folders now take their own marks with them.

**Cost.** [The decision](../marks-and-who-is-believed.md) has it. **Tests.** `UsersMarks.*` and `ATestsFolderTakesItsOwnMarksWithIt`.
