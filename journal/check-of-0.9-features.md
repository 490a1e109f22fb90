# A check of the smaller features of 0.9

This is model-checked: a model that wrote none of these features read their code, and ran the programs of commit 3f134067 for half an hour on a shared
machine. Nearly every trial ran once, so a clean one is weak evidence. The same model wrote the fixes, which nobody else has checked.

The engine was made to spill by telling it, through `sysconf`, that the machine had 64 MB. Pages were pushed out with `madvise` and `fadvise`. No limit was enforced.

## Found and fixed

| find | cause | test |
|---|---|---|
| **A spilled transaction committed 1,573 wrong values of 2,500,** on an overlay over an XFS whose disk failed 30% of writes for a moment. `wharf check` found nothing | `sync_file_range` does not reach the file beneath an overlay, so the commit heard of no failure | `ScratchFiles` |
| **On plain XFS its own reads gave 1,792 wrong values with no error.** Only its commit failed | Nothing asked before the commit. [One change](spilling-transactions.md#a-disk-that-fails-writes) cures both | the same |
| `wharf backup --since ENCRYPTED` with no `--encrypt-to` stored rows in the clear | Only the archive had such a guard | `Encrypted.AnIncrementOnAnEncryptedBackupIsNotMadePlain` |
| With no key, `wharf verify` passed a chain of two increments and no full backup | It compared only neighbours | `Encrypted.AChainWithNoFullBackupFailsVerificationWithNoKeyToo` |

On ext4 the same fault ended the process with `SIGBUS`, and nothing was committed. That is a [known issue](../docs/known-issues.md#transactions-tickets-and-watches).

## Tried, with no find

| promise | trial |
|---|---|
| A spilled transaction acts as any other | Transactions of up to 1.5 million random puts, erases, adds, range erases, scans both ways, savepoints and rollbacks, against a model |
| A SQL migration may be larger than memory | 700,000 rows rebuilt under two indexes, with a failed statement, savepoints, a rename and a dropped column. Every digest equalled SQLite's |
| It is all or nothing | Ten runs on a full or filling ext4 and XFS, and five with a power cut soon after the commit began |
| It works in a cluster | Twelve on any host of a quorum, with conflicts, a killed writer, a killed or paused relay of the primary, or a switch. At least six still had spilled blocks as they committed. All hosts and an encrypted archive agreed with the model. Those too large to forward were refused whole |
| A wrong key or a change is refused, and leaves no file | Every order of up to three backups under two keys, beside plain ones. About 80 cuts, flipped bits and moved chunks. Each of an archive's 19 objects flipped, cut, removed and, if it had a sibling, swapped. No restore gave a wrong state |
| No row or table name is readable | Random markers were sought in the backups, and in each object both raw and decompressed |
| Roles renew, and secrets stay out of output | All three roles against a mock that expired its tokens and went down. An etcd with users, and wrong or malformed logins. Logs, statuses and errors were searched |
| Go's outcomes mean what they say | About 500,000 transactions with contexts that end, panics, errors and commits from other threads, each compared with what was stored. 150 closes under 24 goroutines. Ranges, stale tables and kept transactions |
| Admission loses nothing | 1,200 goroutines in four processes, of which one was paused and killed six times |
| The checks follow a failover, and a change of key stops nothing | That load on three hosts behind the manual's HAProxy, through a kill, a pause, a switch and two changes of key. Port 81 followed the primary in about a second, and port 80 never failed |
| A cluster of 0.8.0 upgrades with no stop | By the changelog, and wrongly: the primary first, by kills, with an old primary over new standbys, with mixed programs, going back, and with an old archiver beside an encrypted place. No confirmed put was missing from a host or the archive |

## Seen, and left

- A backup whose magic number is damaged, or that is followed by zeros, exits with 6 and not 3.
- With no key, `wharf verify` passes a backup that has another's trailer. The manual says that the trailer has only a checksum.
- An encrypted backup does not replace an empty file, as a plain one does.
- A relay that was restarted under that load took over 6 s to be ready.

## Not checked

Real memory pressure, btrfs, and a disk that gives back wrong bytes of a scratch file, which has no checksums. SQL migrations under faults or in a cluster. Power cuts during an
encrypted backup, and objects whose checksums were mended. Go later than 1.19, and its race detector. Amazon's own services. The upgrade of lagging standbys, and of files that 0.8.0 left by a crash.
