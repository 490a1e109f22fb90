# A paused compaction stopped every commit

Found by a tester, which is a model.

- **Seen:** `wharf compact` was paused at its `ftruncate`, and a worker's commit gave `busy`.
- **Cause:** it held an exclusive transaction there, so that no commit's new room would be cut off.
- **Fix:** it takes none. Room is allocated again after the call, as it is after a punch.
- **Left:** checkpoints still wait, so commits stop once the log is full, after 512 MiB by default. A late truncate cuts all that lies past its offset, and nothing can take back a paused
  process's next call. Truncating through a link that a waiter can remove fails too: the call may have followed the link already. Never shortening beside others would break what `compact` is documented to do.
- **Caused by the fix, and open:** a tester (a model) showed that commits made during that pause count the tail as their room. If the compaction is then killed, or another program takes the space, a full disk
  stops overwrites until some is freed: `operator/truncate-takes-the-room-of-commits`. The fix was kept, since that needs the same pause and a full disk too. The next thing to try is to count no block past an announced truncate.
- **Test:** `Compact.CommitsGoOnWhileItIsPausedBeforeTheTruncateAndOutlastThat`. It replaces one that expected `busy`.
