# A killed large delete slowed a queue

Found by a tester, which is a model.

- **Seen:** a process erased the first 3,000,000 jobs of a queue, and was killed once that had committed. The consumer all but stopped until somebody ran `checkpoint()`.
- **Cause:** each of its transactions walked past all the undrained tombstones, and then drained one chunk of 1,024. The slower the layer made it, the slower it drained the layer.
- **Fix:** a commit that helps goes on for as long as its own transaction took, up to 100 ms and half of what is left of its timeout. It stops as soon as another process does a chunk.
  After 5 s the consumer takes 2,900 jobs a second, against 3,200 after `checkpoint()`.
- **Cost:** while a dead or paused process has left a layer, a slow commit can take twice as long, and at most 100 ms more. A write transaction reads the clock once more.
- **Elsewhere:** garbage slows no read, so it still gets one chunk at a time. Snapshots commit nothing, so a database that is only read keeps the layer until `checkpoint()`.
- **Test:** `Large.KilledAfterPublishingItIsFinishedInFewCommitsIfTheyAreSlow`.
