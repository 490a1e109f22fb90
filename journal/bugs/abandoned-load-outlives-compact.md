# Work that failed stayed its handle's

**Found by** testers (models): `core/abandoned-load-outlives-compact`, `operator/failed-load-outlives-compact`, `operator/failed-load-stays-in-backups`,
`core/failed-load-keeps-the-disk-full`, `core/small-commit-drains-anothers-transaction`. Rows of a failed load outlived `compact`, reached backups and kept a disk full. Creating a table
with a timeout of 0.1 s merged another's three million rows.

**Cause.** Unfinished work belonged to whoever committed next. `Cleanup::abandon` noted an id in private memory, so only that handle's next successful commit freed the pages.
A commit that left work then did everyone's, with no limit.

**Fix.** A call cleans up its own work at once, and others' while it has time.

- Abandoning commits the entry as garbage, with a short deadline of its own that ignores interruption. It goes through `find_garbage`, which never names a published tree.
  If that commit fails, as beside an exclusive transaction, a thread repeats it. A word in shared memory would need no commit, but a wrong one would free live pages.
- A commit that gets `no_space` frees garbage, and a small one then tries again.
- Others' layer sets and garbage get half of the time that is left, and one chunk's wait the other half.

A failed call takes up to 200 ms longer. Nothing stored has changed.

**Elsewhere.** Compaction's tail and its copies of long values were abandoned in the same way. `find_garbage` read the abandoned ids after the published sets, and now reads them first.

**Tests.** `ErasureBeside.AnotherHandleCompactsAway*`, `ErasureBeside.ALoadThatIsAbandoned*`, `CleaningUp.*`.
