# Watches from another history's position

**The problem.** A position is only a number. After a restore by rename, or once a copy has been put back, the new history can run past a position that a watcher kept from the old one.
The watch then went by the pages' stamps, which knew nothing of the old history, and said that a changed row had not changed. A script that picked two restores with close starts showed it in each run.
[The first fix](bugs/watch-missed-what-a-restore-changed.md) had a restore start above the file that it replaced, and a special test for a root page that was still the backup's. Neither reached a rename or a copy.

| option | verdict |
|---|---|
| Watches take and return only points and tokens | Exact, but it breaks every documented loop |
| Trust only what this handle has given out | It needs a table on each commit and snapshot, and a position from another process would always give `possible` |
| Trust a position inside this session's range | That is the case that failed |
| Trust a position only if the log has a record that begins or ends exactly there | Chosen |

The log already is the list of the positions that this history has given out, so the rule needs no new state, and the special test went. A token was treated so before: once the log has lost its commit, the answer is `possible`.
A watch that is under way still goes by stamps when a checkpoint overtakes it, since it knows that its own position is this history's.

**Cost.** A call whose position is not the newest reads one more stretch of the log, of 1 KiB as a rule. A position that a checkpoint has passed now always gives `possible`, where before it did so only if a neighbour had changed.

## Two histories with the very same number

That rule left a hole. Each session starts at one of 4,096 generations, so two that go on from one state, with commits of the same sizes, give out the same number about once in 4,096 times, and once in 1,024 after a crash.
The script that made a database anew and watched from its predecessor's position missed the change.

| option | verdict |
|---|---|
| Skip further at each open | *n* sessions that each collide with a chance of 1 in *k* use up *nk* generations, and JSON keeps 2^31. Recovery also counts on skips of at most 2^21. It only makes the hole smaller |
| Start sessions from the clock | A clock that lasts 68 years gives one generation a second. A busy database, or one with many short sessions, runs ahead of it, and is then left with chance |
| The first watch on each handle says `possible` | A second watcher that kept the same number is not told |
| The first watch of each range says `possible` | Every one-shot wait from a fresh snapshot returns at once |
| Trust the span between the first and last positions that the handle gave out | A kept number can lie within it |
| Trust only what this handle gave out, and an answer to a doubtful position only for the same range | Chosen |
| Start a new database at one of 2^22 generations | Chosen too. It costs 0.2% of the positions that JSON keeps |

The table that the first attempt shied from is small, since only positions that the log still has can be trusted: it is a sorted vector, pruned at the horizon, and a commit appends to it.
A change that the log shows is still `certain`, whoever gave out the position. Only "no change" turns into `possible`.

**Cost.** A program that opens a new handle for each wait, and passes a stored position, now gets `possible` each time. It must keep its handle, or use a ticket or the feed.

**What no design can cure.** Suppose that the handle has itself just given out the number *p*, say for a snapshot, and that the caller then passes a *p* which it kept from another history. The call and the database are then bit for bit those of the documented loop, which must sleep.
So only giving out different numbers helps. Two openers of the same bytes differ only by the clock and by chance, the clock can be put back with the bytes, and a finite range leaves chance above zero.
The program has then had a snapshot or a commit of the new history at that very position, and has preferred the stored number.
