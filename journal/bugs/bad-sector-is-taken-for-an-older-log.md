# A bad sector was taken for an older log

Found by `LogDamage.ABadSectorThatHidesTheLastCommitsIsNotTakenForATornTail`, which failed in up to four runs of five on a busy machine.

- **Seen:** the open was refused, but as `incompatible`, with advice to put back the right log. The log was the right one, and the disk was at fault. Nothing was lost.
- **Cause:** in those runs the last commits had gone to a new segment, and lay in its first block with its header. With that block unreadable, the segment looked free. Only the main file's note of the log's progress showed more,
  and the check of that note did not ask about unreadable blocks.
- **Fix:** if the note names a later generation than recovery reached, and a header cannot be read, the error is `io`. No open succeeds or fails that did not before.
- **Elsewhere:** if that block hid the only segment of the last session, the log was called another database's. That is now `io` too. `salvage` uses the same scanner, and lists a loss in either case.
- **Test:** `LogDamage.AnUnreadableSegmentThatTheMainFileNamesIsNotTakenForATornTail`.
