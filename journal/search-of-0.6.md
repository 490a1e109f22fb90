# The search of 0.6

## A check that was wrong five times in six

Six seeds failed on 0.5.0 (commit 698035ee). All passed without the check that an onlooker's latest snapshot settles the commits in doubt, and the first trace showed that check to be wrong.
It would have been easy to blame it for all six. One was [a real bug](bugs/a-commit-called-lost-comes-back.md), which only that check sees.

In the other five (541050849, 541061665, 541073239, 541093768, 541097456) a writer saw a commit that was only ordered, then the session died, and an onlooker rightly lacked the commit. The check ruled it out at every later *position*, so
the model could no longer explain what the writer had read *earlier*. Now a state with such a commit stays a candidate, but it explains nothing that became known after the onlooker's answer, no durable position, and no later epoch.

The planted bug `onlooker_calls_its_snapshot_latest` is caught by the same 4 of 1,500 seeds under the old check and the new. The new one still fails the real bug's seed. Six more seeds that failed later (633659484, 633680245, 633688362, 634644655, 634663611, 634694222)
pass with the new check on the old engine.

## What a run costs

A run took 49 ms of a busy machine's processor time, over 601 general seeds. The profile is flat: the allocator has 13%, and no other function more than 4%. Garbling a word at a time, and fewer look-ups in a file's sectors, brought 42 ms.
`GLIBC_TUNABLES=glibc.malloc.tcache_count=60000` gave 39 ms and jemalloc 38 ms, side by side with the 42. Each is one run, and the first two were minutes apart, so their difference is rough. The searches below use that setting.

## The question for many machines

Does something fail once in ten million runs? One shared machine makes about a million in an hour, and earlier releases had bugs that only one seed in a million or ten million showed.
