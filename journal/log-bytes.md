# The last changes to the log's bytes

Format 2 keeps format 1's records and entries. These had to be settled before its bytes were frozen. The options that were not chosen
were weighed on paper, and none was built.

## Commit times

The plan was 32 spare bits in each record, counted from a base in its opening. But then racing openers must agree on the base in shared
memory, and a generation that is idle for 49 days must be closed. The kind needed only 16 of its 32 bits, so a record has room for an
absolute time of 48 bits, and needs neither. One shared word keeps times from falling: a committer raises it after reading the head and
before its swap. The closed mark carries it to the next log. The price is that a clock which was once far ahead holds times still until
the true time catches up.

## Padding

Direct writes need each flush to end on a sector. There were two awkward gaps.

| gap | option | verdict |
|---|---|---|
| under 48 bytes | A smaller record, or zeros that readers skip | Every reader gets a second rule, and zeros are also what a torn tail looks like |
| | **Pad the next sector too** | Chosen. It wastes a sector in 5 of 64 flushes at 512 bytes, and 5 of 512 at 4 KiB, by arithmetic |
| at the segment's end | Open the next generation | A flush could then fail for lack of a segment |
| | **Stop one word short** | Chosen. No record fits there, so none can share the sector |

## Short logs

Format 1 refused any segment that was not of full length, which is how it noticed a log that was cut short. A small log needs another
sign. A length in each record does not do: a cut at the old length, just before a growth, agrees with every record that is left. A length
in the header costs a second file's sync at each growth. So the rule needs no bytes: the file must go on past the last record, far enough
to show that no other starts there. A test cuts a log at every word, and each cut is refused or has every commit.

## The salt of the generation before

Two copies of a database use the same positions, so one's segment could follow the other's. An opening now names the salt that it follows.
That was not enough alone: the main file's tag was looked for in any segment, including one that recovery then passed over. It must now be
in a generation that is followed.

## Rules that went

- **A reset record without a root.** A horizon is raised only after its root's record is durable, so a commit cannot get ahead of it.
- **Keeping a generation from before the floor because a later horizon lies in it.** That cured a fault from before first openers lifted the
  floor past every generation of a spent log. Since then no such generation can exist.
- **Rounding the log's length up at each recovery.** Only format 1's checkpoints noted a generation of an earlier session.
