# Other ways to be told that a commit behind damage was safe

Also `emptied-log-passes-when-a-segment-opens`. Found by a tester, which is a model, in trying to break the fix of [the damaged log](commits-are-confirmed-into-a-damaged-log.md).

- **Seen:** after the log was emptied, a commit rightly gave `outcome_unknown`. But its documented retry, a read-only handle's `wait` and `poll`, and `close` all confirmed it, and it was lost.
  And if the next flush opened a segment, nobody noticed the loss at all, and 100 of 100 later commits were confirmed.
- **Cause:** *durable* passes such a commit, and only two of the places that compare with it asked about damage. The flusher checked the log's length, which a new segment's allocation
  restores, and the newest header, which that very flush had written.
- **Fix:** a transaction that wrote nothing, and a close, get past the damage first or fail. A read-only handle cannot, so it reads the log as a recovery would, and says that it does not know if that fails. A flush that opens a segment also checks the header of the one before.
- **Cost:** one small read for each segment.
- **Left:** a local read shows such a commit, since the rows must be saved. A plain snapshot of the process that is in doubt is refused, as a trial on 0.9.1 showed.
- **Tests:** `LostLog.LetsNoLaterCommitBeConfirmedThroughARetryAReaderOrAClose`, `LogDamage.AnEmptiedLogIsNoticedByTheFlushThatOpensASegment`.
