# An increment stored every page after a backup beside a large value

Found by a tester, which is a model: `operator/increment-stores-everything`.

- **Seen:** no row had changed, and the increment was as large as the full backup. A standby of that backup refused an increment that built on an earlier one.
- **Cause:** a bulk load or a large value writes pages aside, which a backup leaves out. They are older than the backup when they join a table, and nothing said how much older. So the backup asked for everything.
- **Fix:** the id of such work is now at least the position at which it began, and the backup asks for the changes since then. An id of 0.2.0's is lower, which only asks for more.
  A restore lets the digests decide about an increment that starts before the last backup's own position.
- **A trap:** that start may be in the past of a copy that is put back, though the backup is not. So a low bit marks it, and it is trusted only if no session has skipped since.
- **Left:** a backup that had to finish a committed transaction by itself, or to leave out leaks, has pages that the database never had. The next increment stores every page.
- **Also:** with leaks, the walk that finds them was neither paced nor interruptible in a backup, and `check` made it twice.
- **Tests:** `Backup.ABulkLoadAtItsBaseCostsAnIncrementOnly*`, `History.ACopyFromDuringABulkLoad*`, and the planted bug `increment_misses_bulk_load`.

## Beside a large transaction's finished trees

The README admitted it, and a fixer, which is a model, reproduced it: an increment of 68 MB after a transaction of 4 MB.

- **Cause:** a backup frees uncommitted trees in its own copy of the pages. Nothing said how old the pages were that it thus lacked, so it asked for everything.
- **Fix:** it reads the stamps of the pages in use that it has freed or changed, and asks for the changes since the lowest. A tree's id would not do: the free list's pages may be older. That increment has 5 MB.
- **Cost:** such a backup reads those trees, with their large values, once more. It does not do so for a dropped table's or a merged layer's, which are as old as the table.
- **Tests:** `Backup.NorDoesALargeTransaction*`, and the planted bug `increment_builds_on_private_pages`.

## After a killed drop

- **Cause:** a dropped table's pages counted among those that the database might go on using. But garbage comes into use again only by being written.
- **Fix:** the backup finds those pages by freeing only the garbage in a second private copy, and leaves their stamps out. The script's increment fell from every page to 6 of 2,516.
- **Cost:** such a backup walks the dropped table twice.
- **Test:** `Backup.AnUnfinishedDropCosts*`. `BackupWithNoCommit.IsNotTakenForTheStart*` needs a backup that asks for every page, and now gets it from a killed large transaction in place of a killed drop. Its assertions are the same.
- **Left:** a backup that had to merge a committed large transaction by itself still asks for every page, since the database may go on using the table's old pages that it changed.

## Open: after a killed merge, and after a host's restart

A fixer, which is a model, weighed these cures and built none, since none could be shown to leave out no page. The scripts are `operator/increment-after-a-killed-merge-stores-everything` and `standbys/increment-after-a-restart-stores-everything`.

| cure | why not |
|---|---|
| After a merge, ask for the changes since the oldest page that the backup changed | That is as old as the table, so every younger table is stored too |
| Count on the real merge to change the same pages | Its steps are cut elsewhere and mixed with other commits, so it may join other neighbours, and use other pages of the free list |
| Tell the increment which pages the base changed | It is given only one number, and that interface is fixed |
| After a restart, accept a token of the session that the salt names as its parent | The files may be a copy from earlier in that session. Their end would show that, but a node's close moves it, and it was not shown that it never passes a skip under the old tag. It would also last for only one restart |
| Keep a host's ended sessions in a list that is not replicated | This looks sound, if the list is in the main file and every copy that is installed clears it. That is a change of format |
