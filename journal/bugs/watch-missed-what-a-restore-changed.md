# A watch missed what a restore had changed

**Found by** a tester, which is a model, in plain use. A reader of a spare kept its position while the spare took an increment. `wait_for_change` then said that a changed row had not changed, or refused the position. After `restore --replace` it was the same.

**Cause.** A restored file began a random way above its backup, whatever the replaced file had reached. Its pages keep the source's stamps, which are far lower, and a watch that the log cannot answer goes by stamps.

**Fix.** A restore starts above the positions of the file that it replaces, with a margin for what its header may not show: 2^13 generations, or 2^22 after a crash. A watch that goes by stamps gives `possible` while the root page is still the backup's. The first commit stamps that page, so from then on the stamps are enough. Notifiers and all bindings use the same code. `wait_for_commit` needed only the first half.

Nothing new is stored, so the watch is also right on a file that an earlier release restored, unless that release started it below the watcher's position.

**Cost.** One read of the header when the stamps show no change. After a restore every watch gives `possible` once, changed or not.

**What that left.** A restore cannot know the positions of a file whose header is damaged, or of one that was moved away or is replaced by a rename afterwards. If the new file's session had run past such a position, the watch missed the change.
[A watch now trusts only positions that its log has](../watches-and-other-histories.md), which replaced the test of the root page.

**Tests.** `WatchOfASpare.MissesNoIncrement` and `WatchOfASpare.MissesNoRollbackOfAFileThatWasClosedOrCrashed`.
