# Three gaps in work with the log in memory

**Found by** two testers, which are models, in trying to break [that fix](compact-refuses-a-full-disk.md). It had caused the first two. Neither was released.

| script | how it showed | cause | fix |
|---|---|---|---|
| `compaction-in-memory-spins-until-its-timeout` | A `compact` on a full disk burned a core, and kept everyone out, for its whole timeout | A commit is tried again while the log gives space back. One in memory always can, and frees no disk | Such a log reports that it has none |
| `compact-of-format-1-on-a-full-disk-misleads` | It advised opening the file for writing, which was what had failed | The second try, in memory, cannot upgrade, and its error replaced the first | The first error stays |

They cost nothing. The test of both is `command.still_full`. Without the first fix it hangs, and without the second the tester's script fails.

**The third** was `compact-on-a-full-disk-loses-to-failing-openers`: 8 of 20 compactions gave `no_space` beside four workers that kept failing to open the database. The second try needs the file to itself, and asked once.
Now, if the first try could not open and the second finds the file taken, the command naps and makes both again, until its timeout. The first is repeated since the other may have made room. If the first try did open,
its error comes at once: whoever else has the file can then stay for good. `del` and `drop` share that code, and nothing else opens in memory but the shed, which already waited. The test is `command.failing_openers`.
