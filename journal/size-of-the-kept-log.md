# How much log to keep for others

**The problem.** Every node kept at least 256 MiB of commits. That was too much for a small database, whose voters had 430 to 490 MB of files for 16 MB of rows.
It was too little for a bulk load, which logged 2.5 GB faster than a sound archiver stored it, and left two gaps.

## A bulk load beside an archiver

| option | verdict |
|---|---|
| Slow the load to the archiver's pace | An archiver holds up no writer, and a paused one looks like a slow one |
| Raise the usual size as the file grows | The archiver sets it once in a round, and a round that is behind is long |
| Let the archiver hold the log, as a standby's copy does | Chosen |

A hold ends with its handle and at a failed round, keeps no more than the database's size, and gives way to a full disk. So a paused archiver costs room, up to that size for each copy of the log. A size that the operator has given is left as it is.
On tmpfs, 2.5 GB in 11 s left two gaps with 0.8.0 and none with the hold, in one run each. The log's file was 1,120 MiB in both.

## A small database

A standby that is further behind than the database is long does better to take a copy. So a member keeps about the database's size, from 32 to 256 MiB, and a quarter of a large one as before.
The study suggested 16 MiB. Twice that gives a standby two seconds of the main job, besides what checkpoints have yet to pass. An archive cannot take a copy without a gap, so a host keeps 256 MiB once an archiver has shown itself there.
The setting never falls by itself, so a cluster from an earlier release keeps what it had.

A lone node with 16 MB of rows stood in for a voter. After 270 MB of overwrites its log took 568 MiB with 256 MiB kept, and 144 MiB with 32, beside a main file of 41 MiB. Lone commits have more padding, and were not measured.

## Measured on a quorum

Three real voters in tmpfs had 16 MB of rows, which were overwritten for 40 s. Lone commits missed the goal of 200 MB, since their padding may take three times what is kept. So the floor is now the study's 16 MiB, and goes by the database's pages, since its file may pass 32 MiB.
The cost is that a standby of so small a database needs a copy after one second of the main job. These are the peaks of all of a host's files, in single runs on a busy machine.

| | with 32 MiB: the primary; a standby | with 16 MiB |
|---|--:|--:|
| one writer that waits for each row of 1 KB | 281; 256 MB | 181; 164 MB |
| eight writers of such rows, at 15,000 and then 50,000 a second | 198; 156 | 192; 165 |
| four writers of 50 KB, at 54 and then 174 MB/s | 165; 173 | **226**; 182 |

The machine was less busy for the second column. Its last row misses the goal on the primary, whose log had 176 MB and its main file 50. About 42 MB of that log is kept log, by count, so the rest is what checkpoints had yet to pass, and spare segments.

A bulk load of 2.5 GB of random bytes, in 21 s beside a sound archiver, left no gap. The archiver had caught up a second later, and the log's peak was 1,128 MiB.
