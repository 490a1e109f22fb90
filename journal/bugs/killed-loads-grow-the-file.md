# Killed loads grew the file without bound

An independent tester (a model) found it.

**How it showed.** A load of 100 MB that was killed and started again ten times left an empty table in a file of 915 MiB.

**Cause.** Garbage was freed only after a success, on a full disk, or a chunk at a time by small commits. `UnpublishedPages::acquire` lengthened the file without looking for any.

**Fix.** When it finds no free page, it frees garbage a chunk at a time until it does, or until none is left. That covers bulk loads, large transactions and the feed's large entries.

**Cost.** A load or a large transaction lists the hidden trees once, on a second lane.

Tests: `CleaningUp.ALoadTakesThePagesOfThoseThatWereKilled` and `CleaningUp.ALargeTransactionTakesThePagesOfThoseThatWereKilled`.
