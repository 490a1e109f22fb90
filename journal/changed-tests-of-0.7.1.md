# The tests that 0.7.1 changed

The checkers and the authors are models, and no checker wrote a change that it judged.

## Four tests of `sqlite.Neighbours`

Commit 17a42695 made SQLite give the right answer where it had given an error. The verdicts come from reading the diff. The new tests pass on SQLite 3.39, 3.40, 3.53 and 3.54.

| test | change | verdict |
|---|---|---|
| `AnAttachedFileNeverHasExclusiveLockingOrALogOfSqlites` | An attachment in exclusive mode had to fail. It must now work, let a writer with no timeout in, and see that writer's rows | Stricter |
| `ExclusiveLockingThatIsSetDuringATransactionGivesNoOldRows` | The first query after another's commit had to fail, and the second to be right. The first must now be right | As strict: an old row still fails it |
| `ExclusiveLockingThatWasSetBackGivesNoOldRows` | Likewise | As strict |
| `ExclusiveLockingThatIsSetDuringATransactionGivesNoOldFirstPage` | A failing query came before the other's commit, and freed the lock. That query is gone, and the writer has no timeout | Stricter |

No workload was changed, and no case was left out.
