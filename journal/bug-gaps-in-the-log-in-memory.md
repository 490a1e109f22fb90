# Three gaps in work with the log in memory

**Found by** two testers, which are models, in trying to break [that fix](bug-compact-refuses-a-full-disk.md). It had caused the first two. Neither was released.

| script | how it showed | cause | fix |
|---|---|---|---|
| `compaction-in-memory-spins-until-its-timeout` | A `compact` on a full disk burned a core, and kept everyone out, for its whole timeout | A commit is tried again while the log gives space back. One in memory always can, and frees no disk | Such a log reports that it has none |
| `compact-of-format-1-on-a-full-disk-misleads` | It advised opening the file for writing, which was what had failed | The second try, in memory, cannot upgrade, and its error replaced the first | The first error stays |

They cost nothing. The test of both is `command.still_full`. Without the first fix it hangs, and without the second the tester's script fails.

**Left** (`operator/compact-on-a-full-disk-loses-to-failing-openers`). The second try needs the file to itself, and asks once. No fix was built. It should wait as `open_making_room` does, but only if the first try could not open at all.
