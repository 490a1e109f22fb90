# The feed that was advised for SQL on rows had no rows

**Found by** an independent tester (a model), before 0.9.0 was released.

**How it showed.** Naming a SQL table was refused with the advice to feed `sqlite.pages`. On rows that table has only the head, so the feed stayed empty.

**Fix.** The error and the guide advise `--all`, which serves both layouts. It costs nothing.

**Test.** `FeedApi.TheNameOfASqlTableIsRefused` checks the advice.
