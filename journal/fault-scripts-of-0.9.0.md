# What the fault scripts showed of 0.9.0

A model made this check. It wrote none of the code but the fix of the points below.

**The problem.** The reproductions that are kept outside the repository must stay right. None showed a lost commit or a wrong row. They showed two regressions, and a stop that 0.8.0 has too.

## Counts

The machine's 32 cores had a load of 55 to 170. The first run was of 42599fb8 with the fix of the points.

| set | as written | after the reruns below |
|---|---|---|
| The last losses, and the bugs of SQLite and the quorum (`rank-1`, `cause-sql`, `cause-quorum`) | 16 right, 2 not tried | 18 right |
| What must stay right (`stay-right`) | 468 right, 10 wrong, 18 not tried | 486 right, 4 wrong, 6 not tried |

A second run, of 969ef80b, had the first set and the 155 quicker scripts of the engine, SQLite and clusters: 169 right, 2 wrong and 2 not tried. Three of those four are explained below.
The other is `short-timeout-is-passed-in-the-turn`, which needs a quiet machine, [as in 0.8.0](fault-scripts-of-0.8.0.md). It was right in the first run.

## Findings

**An archive's points lacked their nonces.** So a script that waited for `wharf archive status` to show what `wharf point` prints never ended. The archiver now asks the database for the nonce, and a restore reads it from its pages.
`wharf archive list` and the archive's messages still lack it. A nonce in the head would have mended the list's last point, and one in each commit's header all of them, but either is a new stored format. The manual says what to compare.

**The first open after a crash reads 134 MB of a file of 200 MB,** where 0.8.0 read 1 MB or less (`killed-close-rereads-file`). That was the price of noticing a copy that the disk failed to store, and [a later design](fresh-copies.md#the-seal-and-the-marker) no longer pays it.

**Four hosts do not outlast a death and a restart of the primary's relay** (`dead-host-stays-a-voter`). It failed 3 of 3 runs, and 2 of 2 on 0.8.0. It was right before 0.8.0 made four hosts elect only on a majority's reports, which is the likely cause.
It is now a known issue with a script, whose control of five hosts passes.

## The others that were not right as written

| script | cause | rerun |
|---|---|---|
| The eight whose mock of S3 sends no ETag | As in 0.8.0 | Right with a mock that sends one |
| The five that run no relay beside a lagging primary | As in 0.8.0 | **Not tried.** Their set-ups were not rebuilt. `leave-drops-the-archives-log` counts as not tried here |
| Six of `upgrade`, and `old-cpp-program-crashes` | The copy of the build had no history | Right with it |
| `old-snapshots-slow-new-readers`, `stalled-backup-volume-stops-other-databases`, `one-death-stops-a-quorum-with-a-slow-voter` | Too slow under that load | Right on a second run. The first two were right on 0.8.0 beside it |
| `bad-block-loses-many-rows`, `aged-reads-beyond-memory` | They pass their 85 s, and so does 0.8.0 beside them | **No verdict as written,** and counted as wrong. With 100 of its 600 blocks the first is right on both, in 28 s against 0.8.0's 31 |
| `read-only-disk-loses-an-acknowledged-commit` | Twice its disk was still busy as the programs had exited, which is a known issue | With a retry of the unmount, none of 483 databases lost a commit. One of 105 counted unmounts needed it, and none of 167 on 0.8.0. So that issue may have grown more frequent |
| `old-program-passes-the-hold` | It needs 0.7.1 | Right with 0.8.0 as the old program. 0.7.1 was not tried |
| `baloo-deletes-its-index` | Its package is missing | **Not tried** |

A wrong guess: a first run of the archive's scripts failed all over. The relay had an object file that was compiled while its header was being edited. That run was thrown away.

## The last runs

Another model, which wrote none of the code, ran them all again at the end. The load was 40 to 160. The scripts ran five at a time, each with a network of its own.
Every missing package was unpacked for them, and the old program was 0.7.1. [A patch](trials/fault-set-ups.patch) has the mended set-ups, and changes no check.

| set | 942318d6, as written | ad7df3d2, with that patch |
|---|---|---|
| `rank-1` | 9 right | 9 right |
| The other `cause-*` groups | 13 right. The two of `cause-crowds` were not run | 15 right |
| `stay-right` | 479 right, 8 wrong, 9 not tried | 493 right, 3 wrong |

Thirteen of those 17 are the scripts' fault: the eight whose mock sends no ETag, and the five that run no relay. With the patch all were right on both commits. These are the rest.

| script | wrong on | whose fault |
|---|---|---|
| `dead-host-stays-a-voter` | Both | The product's. It is the known stop of four hosts |
| `standby-with-a-dead-disk-stays-a-voter` | 3 of 9 runs of ad7df3d2, 1 of 3 of 942318d6, and 2 of 7 of 0.8.0 | **The product's, and not known before.** A standby whose file system has turned read-only can stay a voter. If the primary's relay is then restarted, the election waits for it, and commits stop. Its log shows it following and refusing by turns, which may be why it never counts as dead. That was not traced |
| `short-sessions-with-no-journal-lose-their-log` | 1 of 2 runs of 942318d6, and neither of two of 0.8.0 | A limit that the README names. After a power cut on ext4 with no journal, a database with confirmed commits lacked its log, and was refused. Its control, with a journal, lost nothing in 48 cuts |
| `small-container-rereads-the-log` | 1 of 9 runs of 942318d6 | **Unsettled.** It read 320 MB against a limit of 200, in the run whose writer was fastest. In eight more, side by side, 0.8.0 read at most 17 MB, 31f3ec33 at most 194 and 942318d6 at most 122. So 0.9.0 may reread its log sooner in little memory |
| `large-read-set-starves` | 1 of 2 runs of 942318d6 | It needs a quiet machine. A bystander's worst wait was 562 ms. In the second run it was 152 ms, and 62 ms on 0.8.0 beside it |
| `short-timeout-is-passed-in-the-turn` | ad7df3d2 | The same. Four of 11,013 calls took over 10 ms, and at most 18 |

The others that had lacked a verdict were right on both commits. `bad-block-loses-many-rows` must have its files in memory, as it does unless `SCRATCH` is set.
`read-only-disk-loses-an-acknowledged-commit` needed no retry of its unmount, and none of its 1,530 databases lost a commit.
