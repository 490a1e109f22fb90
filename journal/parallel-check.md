# A check on several cores

**The problem.** `check` used one core, and read a cold file at under half of the disk's speed.

| option | |
|---|---|
| give each thread a subtree, with its own record of owned pages | Not built. The records must be merged, a thread's walk need not end in a damaged file, and the report would depend on timing |
| fork and join for each branch's leaves | Not built. The disk would stand idle at each join |
| **threads only vouch for leaves and for the pages of large values** | Chosen. The one walk owns every page and writes every report. It reads again whatever a thread did not find sound, so an error in a thread needs no handling |

Each thread asks the disk for all of a branch's leaves at once. The audit of the map now asks for an index sheet's leaves at once too.

The gateway's 10 GB with `--rate 0`, one run each on a busy machine. The cold times include about a second of evicting the file.

| | seconds |
|---|--:|
| cold, held to one core | 21.2 |
| cold, eight threads | 8.8 |
| the disk: direct reads of 4 MiB gave 1.1 GB/s | 8.8 |
| cached, eight threads | 2.4 |

An earlier run of the single thread, on another day, took 18 s cold and 9.3 s cached.

The default pace of 256 MiB/s needs no threads, and gets none. Tables of one leaf, and leaves that have large values, are still read by the one walk.
