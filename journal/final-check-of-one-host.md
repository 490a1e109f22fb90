# The final check of one host

This check ran on commit d42322e0, which is release 0.7.3, for 26 minutes on five cores of a busy machine. Its tester is a model that wrote none of Wharf. It found no new bug: no confirmed commit was lost, no refused one took effect, and no read was stale or torn.

## What was recorded

| Load | Rounds | Commits | Reads | Faults |
|---|---|---|---|---|
| C++, C, Python, asyncio, Node, records, SQLite, the drop-in and the command on one file, beside watchers, feeds, onlookers and backups | 24 | 1,737,005 | 2,620,510, and 1,469 restores | 135 power cuts, 212 kills of some or all clients, 151 pauses, 49 full disks, 71 spells of failing syncs and 71 of stuck ones |
| C++ transactions of every kind, replayed on a model | 68 | 293,011 | 128,842 snapshots, 71,641 onlookers' snapshots, 43,859 watches and 684 backups | 1,347 power cuts, 7,430 kills, 1,505 kills of all, 7,635 pauses, 116 full disks, 30,500 failed disk requests or syncs, and 490 injuries to one copy of the log |
| Watchers, notifiers and feeds, against a model | 15 | 58,063 | 3,294 snapshots, 92,879 watches and 1,497,506 changes of the feed | 103 crashes, of which 37 were power cuts, with kills, pauses and full disks that were not counted |
| Node, asyncio and the drop-in on one counter | 7 | 46,589 | 50,447 | 81 kills, pauses, bad syncs, full disks and runs of tools |
| SQLite's writers on one hash chain | 7 | 10,615 | 15,091 | 203 kills and pauses |
| The drop-in, replayed on the real LMDB | 7 | 9,875 | 4,681 | Kills and pauses |
| A feed, and an archive in a folder | 7 | 8,380 | 278 restores | 152 kills and pauses |

Power was cut on simulated disks that lose or tear unflushed writes, under ext4, XFS and btrfs. The first load had a disk in memory, with no cuts, in a fifth of its rounds.

Smaller checkers had seven rounds each. They judged 41,474 jobs that must be billed once, 15,272 interleaved commits, 293,788 events of the C notifier, 943 walks over records, 21,500 SQL queries, 11,664 watches across restores, 60 restores of chains and 70 damaged files. Five more rounds compared 12,823 statements with real SQLite.

Every checker caught a doctored record, result or model on this commit. The first load's checker caught a lost commit, a stale read, a refused commit that took effect and a stale restore, and the second's caught eight kinds of lie. Both also failed, as they must, when syncs or flushes were made to do nothing. That control took two tries for each: at first one file system did not mount again, and the other's two cuts lost nothing.

The directed tries were 30 small ones that were written for this check, 231 earlier reproductions and 1,023 of the project's own tests. All passed in the end. Three needed a second run for reasons of the harness: one had inherited an ignored Ctrl-C, and two, it seems, ran out of time as they built an old release.

## What the checkers flagged

- After failed flushes, in a round whose file system turned read-only, an onlooker's `holds` once gave `outcome_unknown`. The code means to do that on such a disk, and the README lists the like for `poll`. Without disk faults, 737,465 such calls beside killed writers were all right.
- One read gave `io` for a flush that had found no space, after the harness had begun to mend a thin disk. It did not recur, and its timing was not looked into.
- With both copies of a map destroyed, a salvage put readable large values in `lost+found` and listed their keys, as the manual says.
- `check` gave 6 for a truncated, crashed file, and `compact` once gave 5 for a damaged one, where the checker expected 3. No row was wrong.
- `PRAGMA secure_delete` answers otherwise than in SQLite, as the manual says. That ended two rounds of the comparison, and it was then left out.

## Verdicts

The numbers are those of the list of promises that was drawn up for 0.6.0. "Held" means that the part which was tried held, within the promise's stated exceptions. Many promises have several clauses, and few were tried in every one. The record judges answers, and not times or sizes. The project's tests were matched to promises by their names.

| Verdict | Promises |
|---|---|
| Held in the record | B1, B3, B4, B6, B8, B9, B11; C2-C11, C13-C20, C34, C35, C37, C38; R15, R17; O9, O18, O21, O23, O25; H1, H4, H5, H7, H8, H15; Q8, Q9, Q11, Q13, Q14, Q16, Q19, Q20; L2, L10, L17, L19, L22-L25; D1, D7, D8 |
| Held in a directed try that was written for this check | B5; C12, C21-C26, C28, C30, C32, C33, C41, C42, C44, C48-C54; R1, R3, R5, R8, R19; O1-O5, O7, O8, O10, O12, O14-O17, O26, O27, O31; U1; H2, H3, H6, H9, H11; Q2, Q6, Q7, Q12, Q15, Q17, Q18, Q21; L11, L14, L16, L18; D2-D5 |
| Held in a directed try from the project's tests or earlier reproductions | C27, C36, C43, C45-C47; R2, R4, R7, R9-R13, R16, R18; O6, O13, O19, O20, O22, O24, O28-O30, O32-O34; U2-U7, U10; H12; Q5; L1, L3-L6, L9, L12, L13, L15, L20, L26; D6, D9, D10, D12-D14, D16, D17 |
| Broken by a known issue | B7, B10; C1, C39, C40; R6; O11; H18, H19, H24; Q1, Q3 |
| Changed by the changelog | C55; U8, U11, U13; Q4, Q10; L7; D11 |
| Broken anew | None |
| Not checked | B2, B12; C29, C31; R14, R20; U9, U12, U14-U19; H10, H14, H16, H17, H20-H23, H25-H27, H29, H30; L8, L21, L27; D15 |

The promises about standbys, with H13 and H28, concern clusters and are left to that check.

The known issues were taken from the README and were not run again, and the record met none of those that follow. B7 and C1 held in the record, but commits can be lost in a copy that the disk failed to store, and in the other cases that the README lists. B10 held in a directed try, in 11 ms, but a dead holder's raw child on an overlay defeats it. C39 and C40 fail for some erases and overwrites on a full disk, R6 for a restore from a user namespace, and H18, H19 and H24 under a wrong clock. O11's chains restored rightly, but an increment can store every page. Q1's commits were durable, but a read-only connection cannot open an empty file. Q3 fails because an import locks out the writers of a file that is not in WAL mode.

Of the changed promises, a watch now gives `possible` after a restore and from some tickets of `update_many`, and in that form C55 held in the record. SQLite's writers no longer share flushes, which changes Q4 and the rates of Q10. The soname is now 0.7, and 0.6 cannot share a database with it (U8, U11, U13 and L7). The drop-in's close in a signal handler may now leave the log (D11). Of these, U8, U13 and Q10 were not tried in their new form.

No rate, latency or memory figure was measured. Nor were installation, packages, the tutorial, S3, wrong clocks, a real power cut, a large database, or the largest values and transactions tried.
