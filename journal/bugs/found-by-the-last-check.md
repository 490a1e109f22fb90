# What the last check of 0.2.4 found, all open

A tester, which is a model, and the simulator found these at commit cffcfff. No fix was tried, for lack of time.

| script | how it showed | cause, and what to try |
|---|---|---|
| `admitted/shm-put-back-after-an-unwaited-opening-loses-a-commit` | A deferred commit that nobody waited for began a generation, and an earlier `-shm` was put back within a second. Another process's acknowledged commit was lost, 6 of 6 times, and on 0.2.0 too | By the code, the background flusher writes no note, and no record lies at the old head. That flusher could write the note before it raises *durable* |
| `operator/planted-standby-takes-the-folders-group-without-access-lists` | An outsider read restored rows, 3 of 3 times | `owner_may_read` takes the file's group as proof of membership, though the directory gives it to anyone. A restore needs no such exception |
| `core/three-simulated-runs-break-promises` | In 702,313 runs: seed 8800167730 left two pages of a standby neither free nor reachable, 8800066006 passed the log's cap by 88 bytes, and in 8800503197 a commit gave `busy` that no fault excused | Not traced, and not shown on the real system. Whether 0.2.3 has them is unknown |
| none: seen once, in 421 rounds | An open on btrfs, under kills, pauses and power cuts, was refused as "in use with other side files" | Not traced |
| none: it is the kernel's | On ext4 with `fast_commit`, a failing disk and a power cut damaged the database in 12 of 188 rounds, and in none of 242 without that feature | On Linux 7.3 a program without Wharf lost synced blocks there in 19 of 38 cuts, against none of 130 |

## Also seen

- `growth/killed-delete-slows-queue`, a script of 0.2.0's bugs that had passed, failed 2 of 4 runs on a crowded machine, where 0.2.3 passed 3 of 3. Five seconds after the kill, the queue still made under 20 jobs a second. The second sync of each flush is the likely cause.
- Three tests of `FailingDisk` failed together once, because the pages whose write-back they meant to fail were clean already. Other tests of disks were running on that machine, and any `sync` of theirs would do that.
