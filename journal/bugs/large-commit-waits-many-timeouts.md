# A large commit waited for many timeouts

An independent tester (a model) found it.

**How it showed.** Beside exclusive transactions of 0.3 s, a commit of 100,000 rows with a timeout of 1 s waited for 12 s.

**Cause.** Each chunk got the whole timeout afresh, before the commit was published and in the drain after it.

**Fix.** A call's `Deadline` counts the time that all its steps have waited for exclusive transactions, and a chunk gets only the rest. Before the commit is published that gives `busy`. Afterwards the call returns, and a thread of its handle drains the layer.

Waits for the disk and for checkpoints are still given back after each chunk. They grow with the transaction's own size, so to add them up would refuse any that takes the disk longer than the timeout.

**Cost.** Such a commit used to succeed late, and now gives `busy` unless its timeout is raised. It gets one chunk through between two exclusive transactions.

Test: `Progress.TheWaitsOfALargeCommitsChunksAddUp`.
