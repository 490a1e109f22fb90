# Open: a simulated cluster outlasts its limit on steps

**Found by** the test of the planted bug `late_part_is_taken`, at commit 049f7abe. Seed 256 of the focus `standbys` gives "no end after 200000000 steps", with or without that bug.

**Cause.** Not found. The run is not stuck: with ten times the limit it ended cleanly, in about the same time. Its trace has many patrols with pretended damage, and the same two choices as [an earlier such run](left-open-in-clusters.md).

**Tried and undone.** Ending the pretended damage after half of the steps did not help, and a checker, which is a model, judged that weaker. What is left is to count the steps of each thread.

**Test.** The limit is unchanged, and `standbys/simulated-run-outlasts-its-steps` is expected to fail. That planted bug must now be caught by another violation, which happens at seed 1,249.
So its test no longer reports a run that ends this way.
