# What the fault scripts showed after the round of fixes

A model made this check. It wrote none of the fixes.

**The problem.** The commits since fef6da19 changed most parts of the product. The reproductions that are kept outside the repository had to show that the worst bugs had gone, and that nothing else had broken. None was wrong.

## Counts

The run was of 82cc65a6, on six cores of a machine whose load was about 70 to 90. Each script ran once, by its default route, so the `HOW` routes were not tried here. Nor were ranks 3 and 4, as a set. The old release was 0.7.3.

| set | at once | as written | after the reruns below |
|---|--:|---|---|
| `rank-1` and `rank-2` | 5 | 40 right, 1 not tried | 41 right |
| `stay-right` | 8 | 504 right, 10 not tried | 511 right, 3 not tried |

Two later commits changed Python's bodies and SQLite's readers. On 98ce84ff, which has both, 18 scripts of Python and 42 of SQL from `cause-python`, `cause-sqlite` and `stay-right` were right.

## Those that were not tried as written

| script | cause | from this round's commits | rerun |
|---|---|---|---|
| `stale-status-drops-the-archives-log` | Its set-up needs a `compact` to succeed, which now fails while the archive lacks the commits that hold erased rows | Yes, [on purpose](bugs/an-archives-status-and-erased-rows.md) | Right, as is its control, with a set-up that accepts that error. Its check is unchanged: the commit was restored |
| `feed-since-omits-an-older-releases-commit` | 0.7.3 refuses a file that has nonces | No. fef6da19 has that feature too | Right, with 0.8.0 making the first commits. The time is refused |
| `logrotate-breaks-database`, both of `cfengine`, `knot-journal-limit`, `backup-to-cloud-mount-always-fails`, `one-killed-backup-stops-all-later-ones` | Their packages were missing | No | Right with those unpacked |
| `kresd-cache-limit`, `php-key-listing` | The same | No | **Not tried.** The unpacked resolver fails on LMDB itself, and the script looks for PHP's module in the system's folder |
| `baloo-deletes-its-index` | The same | No | **Not tried** |

`dead-host-stays-a-voter`, which was wrong in [the run before](fault-scripts-of-0.9.0.md), is now of rank 3 and so in neither set. It is still a known issue.

## The open bugs that had no row

Each got a row and, but for the last, a script in tests/known_issues that fails, and passes with `CONTROL=1`.

| bug | what was seen |
|---|---|
| Python's unfinished work | Only the debit was stored, by each route. Python 3.11 has no eager tasks, so there the script takes such a task's first step itself |
| A child's `close` before its parent's `_exit` | It succeeded, and the main file still needed its log. The script had stood among the limits |
| A copy beside an original that 0.8.0 archived | A plain restore had the copy's rows |
| A compiled-in SQLite under the preload | It made a file of SQLite's own, and nothing was said |
| `wharf export` | The file was in the mode `DELETE` |
| A busy `FULL`, `RESTART` or `TRUNCATE` checkpoint | All three were errors, where SQLite gives rows |
| A large commit's waits | With syncs of 0.5 s and a timeout of 1 s, 300,000 rows waited for 14 s. The wait for admission was not tried |
| A `longjmp` out of a busy handler, on rows | **Not reproduced.** Short programs that went on with the same connection or a new one did as on SQLite. The row rests on [the design](sqlite-locks-and-handlers.md#busy-handlers) |
