# A killed large delete slowed a queue

Found by a tester, which is a model.

- **Seen:** a process erased the first 3,000,000 jobs of a queue, and was killed once that had committed. The consumer all but stopped until somebody ran `checkpoint()`.
- **Cause:** each of its transactions walked past all the undrained tombstones, and then drained one chunk of 1,024. The slower the layer made it, the slower it drained the layer.
- **Fix:** a commit that helps goes on for as long as its own transaction took, up to 100 ms and half of what is left of its timeout. It stops as soon as another process does a chunk.
  After 5 s the consumer takes 2,900 jobs a second, against 3,200 after `checkpoint()`.
- **Cost:** while a dead or paused process has left a layer, a slow commit can take twice as long, and at most 100 ms more. A write transaction reads the clock once more.
- **Elsewhere:** garbage slows no read, so it still gets one chunk at a time. Snapshots commit nothing, so a database that is only read keeps the layer until `checkpoint()`.
- **Test:** `Large.KilledAfterPublishingItIsFinishedInFewCommitsIfTheyAreSlow`.

## On a busy machine

- **Seen:** the consumer was still slow after 5 s.
- **Cause:** once a walk past the tombstones takes longer than 100 ms, the drain's share of the time falls with the processor's speed. To lift that limit would give it half at best, and make commits slower.
- **Fix:** a commit that took over 100 ms, and has used its share, hands the rest to a thread of its handle. That drains at full speed, as the dead process would have, and stops as soon as another does a chunk.
- **Figures:** jobs a second from 5 to 8 s after the kill, with the rate after `checkpoint()` in parentheses. The two builds ran in turn, at -O1 and a load of 80 on 32 cores.
  Before: 677 (730), 135 (529), 79 (772). After: 805 (1,372), 657 (675), 811 (660).
- **Left:** until the drain has ended, each scan still walks the remaining tombstones, as it does beside a live committer.
- **Test:** `Large.KilledAfterPublishingItIsFinishedInTheBackgroundOnceItHasSlowedACommit`.
