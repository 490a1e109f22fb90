# What the fault scripts showed of 0.8.0

A model made this check, and wrote none of the code.

**The problem.** The reproductions that are kept outside the repository were written for 0.7.3 and earlier. 0.8.0 changes some behaviour on purpose,
so a script can now fail with no fault, or pass because it is refused before it reaches its aim. No regression of the product was found.

## Counts

The machine was shared: its 32 cores had a load of 35 to 140 in the first run, and of about 25 to 45 in the second.

| set | as written, at ee645510 | at 04f1553a |
|---|---|---|
| The new losses (`rank-1`) | 9 right | 9 right |
| The new bugs of SQLite, buckets and the quorum (`cause-sql`, `cause-adopt`, `cause-quorum`) | 13 right | 13 right |
| What must stay right (`stay-right`) | 476 right, 6 wrong, 14 not tried | With the set-ups below: 495 right, 1 not tried |
| `tests/known_issues/run` | 43 still fail, 1 not tried since `set-role` was not built | 45 still fail, and none passes |

The four second routes (`HOW`) of those new bugs were each right once, between those commits. The two scripts of `cause-crowds` were not run.

## The 20 that were not right as written

Each of the first 13 was right on 0.7.3. A copy with another set-up and the same check was then right on 0.8.0.

| script | cause | the copy's set-up |
|---|---|---|
| Wrong: `missing-s3-credentials-stop-a-clusters-relay`, `steady-slow-upload-is-given-up`, `two-s3-servers-share-one-status`. Not tried: `archiver-killed-while-catching-up-…`, `failure-sticks-once-another-archiver-works`, `s3-answer-with-a-trailer-…`, `verify-calls-pruned-objects-damage`, `sigterm-drops-last-commits-on-slow-s3` | An upload now counts only with an ETag, which S3 sends and their mock did not | The mock sends one |
| Not tried: `node-refuses-commits-that-a-primary-has-stored`, `run-kills-children-without-their-grace` | A lagging primary starts shut, and they ran no relay | A relay runs |
| Not tried: `increment-after-leave-lacks-commits` | The same | Each short session has a relay. It is right with `SESSIONS=40` too |
| Wrong: `leave-drops-the-archives-log` | The same. Its commit was refused, so it restored to an empty point | A program keeps the database open while the relay stops, so the commit is still made with no relay |
| Not tried: `power-cut-takes-the-status-and-then-the-archives-log` | The same, and `compact` now fails while an archive needs the log | A relay with no `--archive` runs after the cut, and that one error of `compact` is allowed |
| Wrong: `short-timeout-is-passed-in-the-turn` | It needs a quiet machine, and failed on 0.7.3 under that load too | None. Side by side at a load of 26 to 46, each release failed 2 of 9 runs. It was never run on an idle machine |
| Wrong: `large-read-set-starves` | The same | None. A second, quieter run was right on both: 9.9 s, and 9.3 s on 0.7.3 |
| Not tried: `cfengine-lmdb-file`, `cfengine-repair`, `knot-journal-limit`, `kresd-cache-limit` | Their packages were missing | None. They were right once those were installed |
| Not tried: `baloo-deletes-its-index` | Its package is missing | **Still not tried** |

A wrong guess: the update of `large-read-set-starves` took 1.4 to 1.6 times as long alone as on 0.7.3, twice, which looked like slower reads.
A million reads in one update took 0.7 to 1.2 s of CPU, against 0.7 to 1.4 s on 0.7.3 beside it.

## Scripts that might pass for a new reason

`base-whose-hold-failed-is-pruned-and-called-whole` did: its base failed for the missing ETag. With the ETag it fails for its hold, which is its aim.
Twenty-two scripts of clusters and archives that end in a refusal, or name one, were also run on 0.7.3, and ended in the same way there.
The others' last lines were read only where they named a refusal or a failure.

## Known issues that are run on request

The 26 that mount nothing, build no release and start no thousands of processes were run. None passed, and 22 still failed.

| script | what happened | outcome |
|---|---|---|
| `onlookers-snapshot-expires-in-a-stall` | Not tried: an onlooker's local read now needs the relay | It now uses `at_least`, as the known issue says, and fails again. Its control passes |
| `restore-of-a-yielded-commit-is-ambiguous`, `replaced-primary-that-archives-alone-is-ambiguous` | They hung. They promote a host as its relay starts, and the command came first. The new primary then waits for the dead one, until that is removed or the promotion is repeated | They wait for the relay, and fail for their bug again. Their controls pass. An operator's script can meet the same race, and the command and the status both say what to do |
| `feed-misses-a-step-that-reverses-no-commits` | Not tried in some runs, since the `faketime` command met semaphores that other programs had left | It failed in the others. It has since left the list |

`full-primary-calls-a-sound-standby-parted` was not run. Its set-up commits on a lagging primary with no relay, so nothing shows whether its bug remains.
