# What the first wide search of format 3 found

About one general seed in a thousand broke a promise. None lost an acknowledged commit or gave a wrong row.

| seen as | cause | fix | guarded by |
|---|---|---|---|
| A snapshot's position went back | A first opener wrote its log's new name, and its sync failed. The receipt still vouched for the header, so the next opener used that name without a sync. The page was evicted, and a third opener looked for used positions in the wrong log | The name is stored by `rewrite_marks`, which withdraws the receipt until its sync has succeeded | `receipt_vouches_for_new_log_name` |
| An open was refused for "other side files" | A newcomer whom nobody answered looked for the log under its usual name. A session with another name and no note, as on a full disk, passed for one under a hard link | It uses the name in the mark | `joiner_ignores_log_name` |
| The last close left an empty log | Its remover was paused, passed by and killed. Only the opener of a closed file looked for such logs | The last holder of a log looks too | `last_close_leaves_empty_log` |
| A spent log stayed for good | It was unlinked and truncated, and the power failed before the directory's sync. It came back without some of its headers, and so could not be shown to be spent | The sync comes before the truncate | `log_cut_before_removal_is_durable` |
| `poll` gave `outcome_unknown` with no fault | A token gives only a lower bound for its commit's position, and a flush that had failed before the commit covered that bound | A failure records the last commit that it concerned | `Outcome.PollReportsNoFailureFromBeforeItsCommit` |
| A checkpoint had no room in the log | The database grew, and the disk filled before the reserve had followed. The checkpoint then refused a segment with 12 of the 16 KiB that it wanted | It uses what the segment has | `SegmentsTest.ACheckpointUsesAReserveThatCannotGrowWithTheDatabase` |

The first try at the first fix damaged the header of every new database whose log had another name: `rewrite_marks` left an in-use mark
with the number 0 unsealed. The new scenario found that at its second seed. The second try withdrew a crashed file's receipt too, so an
open that was then refused had changed the header.

## Four that were mended later

| seen as | cause | fix | guarded by |
|---|---|---|---|
| An old log of zeros outlasted the last close (seed 308001820 at b7d8875e) | A kill tore its first write, so the next opener had to take it for a user's file. A power cut then lost the torn bytes. The last closer removed only logs of no length | It removes any that is blank, as a first opener does | `Handing.TheLastCloseRemovesAnEarlierLogOfWhichAPowerCutLeftOnlyZeros` |
| `busy` named the wrong process (seed 309019765 at 4ba754e1) | The only member was paused. The message named whoever had the oldest address, a newcomer asleep with an earlier session's memory. The simulator made the same mistake when it looked for an excuse | A member's byte follows from its address, so a member can be named | `HandingBetweenUsers.ANewcomerThatSleepsWithAnEarlierSessionsMemoryIsNotNamedInPlaceOfAMember` |
| A paused mender, or a paused last closer, deleted a later socket | Each looked at the name and unlinked it in two calls | Each name has a byte lock, others take a spare name meanwhile, and a second knock goes to every name | two tests `Handing*.A*ThatIsPausedBeforeItsRemoval*` |

The fourth, a busy `umount` after an exit without a close, has no cure. The guess had been a socket in flight. These are the busy ones of 200 unmounts:

| the end was learnt from | one process | eight | one, with `use_socket` off | eight |
|---|--:|--:|--:|--:|
| `waitpid`, after `_exit`, `exit` or a kill, on tmpfs; none of 80 on ext4 either | 0 | 0 | | 0 |
| the end of a pipe that they held | 181 | 125 | 0 | 4 |

A pipe closes with the last thread that shares the program's descriptors. The answering thread has a table of its own, so it may end later, and it then takes up to 6 ms
to free the mappings. Linux kills the threads in no order that a program can choose, and even without that thread a pipe is no proof. The table stays, since it keeps a program's own locks safe from what a caller sends.

## Where the simulator was wrong

- A recovery's sync of one copy of the tail failed, so it went on with the other, which then rotted. That is two bad copies. To refuse the
  open instead would let one bad block lock a database for good, so the rot now stops in that case.
- A log whose first write was torn must stay, since it might be a user's file. The check knew such a log by its lack of the database's id, but
  a write can be torn after the id. It now looks for an intact segment header, and again accepts no blank log.

## A false alarm: one copy of the files, two recoveries

Seed 415555422 at commit 5159c18c seemed to lose a commit. The files were copied just after a power cut, which had left an unconfirmed commit in the log's first copy and torn it in the twin. Four recoveries of those
files found it. Before a fifth, its sector rotted, and the engine rightly ended the log before it. The checks assume that a copy always recovers to the same place, so such files now do not rot until they have been mended.
