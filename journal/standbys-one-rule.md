# One rule, one record and one state machine for lagging standbys

**The problem.** In 0.7.3 a primary was held after a restart only if a note in its relay's directory said that it had standbys. Each way to lose or miss that note was a way for a replaced primary to confirm commits.
Four had scripts: a promotion with no relay, a full disk as a standby joined, files that were moved without the hidden ones, and a promoted host that had never followed this one. Three more scripts showed stops from the notes that had been added to cure earlier cases.
There were twelve kinds of note, three classes decided with them, no simulator ran any of those, and one failed write was dropped in silence.

## The options

| option | for | against |
|---|---|---|
| Add a note for each case | Small steps | That is how the twelve came about |
| Delete the promotion of lagging standbys, and fork instead | It removes the most code | A fork only renames the two primaries, and one that returns is no longer held at all |
| A lease | It also covers a primary that is cut off | Commits stop when the witness is down, and a frozen machine wakes with a lease that looks valid |
| **List the hosts in the pages, and always start shut** | Whatever is lost makes a host less ready to lead, never more | A primary needs its relay at each start |

The list could have had a tree of its own. That needs a root flag, a backup version, and cases in the check, the salvage and the compaction, and a new page is just what a full disk refuses.
The end of the root page needs none of those. The list carries its epoch, so one that a restore, a `leave` or an older release has left behind is void by itself. The price is a bound on the hosts, which is tight only with pages of 512 bytes.

## What the rule lacked

The rule as first written was: list a host before its first byte; open only after every listed and `--join` host has answered; count no empty or restored host; hold old files too; and name a successor durably.
Working through it for the model showed the first five gaps below. The model was written beside the code, not before it, and its searches then found the last two.

| gap | mended by |
|---|---|
| A new cluster never opens, since its standbys are empty or not up yet | An unlisted host may be empty. A list that has never had a standby waits only half a second for `--join` |
| b answers, and is promoted while the primary waits hours for c | Everyone answers again once the last has |
| b is away as c joins. Later both are promoted, and b does not know to ask c | c is *joining* until b has synced its entry or is removed, and cannot be promoted till then |
| An emptied standby copies from the shut primary, and its answer then counts | A shut primary serves nobody |
| Nothing in a folder shows that it was put back | The list's version is also in the record, and in marks outside the folder |
| A folder that was put back is promoted by force, with a list that lacks a host | That needs a relay with `--join` |
| An emptied standby copies from a primary that is still sending its last commits after `demote` | That one takes only standbys that are sure |

To hold back a new standby's first byte until all others know of it would have been simpler than *joining*. But no standby could then be added while one is dead, which is when one is wanted.

A wrong guess: the first search with a lost disk failed because the model did not count a primary that opens *after* its roll call's last round, with a promotion in between, as cut off. That is the stated limit.
Another: the first version noted the version of a primary's own promotion only in the relay's loop, so a promotion with no relay left no mark. A test of a folder that is put back showed it.

## Figures

These are of `tests/cluster/model/lagging.pml`, with three hosts. It finds each of its eleven planted mistakes.

| promotions | commits | lost disks | wrong clocks | states | result |
|--:|--:|--:|---|--:|---|
| 1 | 1 | 0 | yes | 116,300 | holds; this one runs in the tests |
| 3 | 0 | 0 | yes | 4,892,127 | holds |
| 2 | 0 | 1 | yes | 37,097,525 | holds |
| 2 | 1 | 1 | no | 71,275,342 | holds |

The simulator's `standbys` focus runs the same machine on the real engine. 201 runs had 724 roll calls, 61 forced and 71 planned promotions. Its two planted bugs are caught within six seeds.
It forces a promotion only where no commit is lost, and does not found a quorum, so parted histories and founding are tested with real processes alone.

## What stays

- A forced promotion while the primary is open and cut off. See [limits.md](limits.md).
- A host that the operator has removed is not asked, so its promotion is just such a forced one.
- A whole machine that is put back with its marks cannot be told from one that never went on. The other hosts' answers and `--join` then have to show it.
- The quorum file and the outer marks stay. They keep an empty or older database from taking a member's name, which no state inside the lost files can do.
