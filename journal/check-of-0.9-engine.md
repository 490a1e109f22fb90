# A check of the engine's last changes in 0.9.0

This is model-checked: a model that wrote none of those changes read them, and tried to break them on the real programs. It found no lost commit and no wrong row.
The engine was that of 7f000fef, and of 05434a85 for the reruns, which adds only the fix below. The machine's 32 cores had a load of 40 to 190.

## Findings

**A backup failed beside a damaged page of nonces, if its handle had that page cached.** It did so in 23 of 45 trials, and the `wharf` command's backup mended each. The backup saw the damage on a cold lane, but its cleanup read the sound page from a warm one.
It now cleans up on a cold lane, all 45 trials pass, and `CachedDamagedNonces.StopNoBackup` fails without that. **A compaction by such a handle failed too,** and was [fixed later](bugs/compaction-failed-beside-cached-nonces.md).

**Forwarding seed 31210002227 failed by a fault of the simulator.** It raised a false alarm of damage, and an applier rightly gave `outcome_unknown`. The primary's note of that was excused, and the standby's note of the same error was not.

**Seed 31000025394 ended in a needless refusal to open.** By its trace, a power cut leaves an unconfirmed record in one copy of the log. A recovery writes its end mark into that sector of the other copy, and is killed before it writes the record there.
Then the first copy's sector rots. No tear explains what is left, so the next open gives `corrupt` and asks for a salvage. That takes three faults. It has [since been fixed](torn-or-damaged.md#what-the-simulator-found).

**In seed 31000025893 the simulator's operator was refused a promotion,** and rightly. It had chosen a standby by what that reported while installing its first copy. [The operator was mended](changed-tests-of-0.9.0.md#after-the-second-check), and the seed is clean.

**Three bounds on cost do not hold with nonces,** and their tests run without. They are in [the verdicts](changed-tests-of-0.9.0.md#the-second-check), with the argument for the rule of four voters.

**A bit that flips in a cached page can get a sound checksum, as it could before.** The promises assume that memory keeps its bytes. A flip was made in a process's cache, beside the words that it then changed.
After one commit, 3f134067 had stored a page that nobody could read, and the new checksum from the changed words stored the right one. After 40 commits both had stored the wrong value, since the page is then logged whole.
By the code, a refresh by a few words no longer notices such a flip. Four trials did not show that.

## What was tried

| subject | trial | result |
|---|---|---|
| Nonces and checksums | Three writers and a compactor, with pages of 512 to 16,384 bytes: 2 million commits, 201 kills, 22 full disks and 81 backups in chains. Then a check, a restore and a salvage | Every acknowledged row was there. Every point that was asked for was held, and none of 400 with another nonce |
| Damage | Five random spots in each of 40 files. The stored nonces of 122 others, while commits appended to them | The first were reported. The second stopped no commit and denied no point, but see above |
| The flush thread | 48 writers on two cores. Its process was stopped or killed 18 times, six of those with half of the others | All the rest had made two more commits within 43 ms, against 17 with no fault |
| Admission | The same with 600 writers on four cores, nine times | Within 487 ms, against 426. The two scripts with 2,000 processes are right |
| Brief sessions | 96 power cuts on ext4 with and without a journal, XFS and btrfs. A third came on a full disk | All 2,364 acknowledged commits were there. A full btrfs gave `no_space` until it had room |
| A newcomer's tripwire | Opens beside running, paused or killed handles | None of 283 was refused with no copy. After a copy, all 63 that had a live older handle were refused. No newcomer's commit was lost in 576 trials |
| The fresh-copy label | It was read, and has only the scripts below and those power cuts | No finding |
| The simulator | 37,686 fresh seeds from 31000000000, and 3,881 aimed at nonces, forwarding or backups | Three violations, above |

## The fault scripts

| set | result |
|---|---|
| `rank-1` | 8 right. One needs an old release, and was not tried |
| `cause-crowds`, `cause-quorum` and `cause-sql` | 11 right |
| `stay-right`, as written | 456 right, 4 wrong and 27 not tried. Nine were left out, for being slow or for building old releases |
| The same, after the reruns | 470 right, and 17 with no verdict |

The reruns had a mock of S3 that sends an ETag, the tools for btrfs and access lists, and in two scripts a relay beside the lagging primary. That mended three of the four wrong ones.
The fourth, `leave-drops-the-archives-log`, commits on a lagging primary with no relay, as do two that were not tried. Thirteen lack a package, and the set-up of one with access lists failed.

## Not checked

Sanitizers, a processor with no carry-less multiplication, kernels before 6.13, cores that are scarce by a quota, and nonces on a real cluster. A copy that the disk fails to store was left to the tests and scripts.
