# What an upgrade could not see

Both were reproduced by a tester, which is a model.

**An older reader that was paused in its open served old rows for good.**

- **Cause:** a reader with no write access locks its own byte only at the end of its open. Until then it holds just the frozen byte, as our readers of format 1 do, and those must not hold up an upgrade.
- **Fix:** our readers lock two bytes from there in one call, and an upgrade takes a lock of one byte for an older release's.
- **Cost:** a reader of 0.2.0 on a file of format 1 now holds up the upgrade, which says so.
- **A reader of ours that came first hid the older one,** since a query names only the oldest lock on a byte. Now each of ours looks for an upgrade every 50 ms, on a thread, and then takes its lock anew, a byte longer.
  A second description holds the lock meanwhile. The upgrade waits before its rename until the oldest lock is such a one, or an older release's, but for at most a second.
- **Left:** a reader of ours that is paused for that second too, a `salvage`, or a reader of 0.2.1 or 0.2.2 still hides it: `upgrade/paused-reader-hides-an-older-one`.
  Our reader must lock that very byte, since it is the only lock that a late joiner of 0.1.0 looks at. With it paused, every query gives the same answer with and without the older reader.
  So only refusing each upgrade beside a paused reader would close this, and the documents and `Upgrade.NorIsOneThatHasOnlyTheMainFileMounted` demand that it goes on.
- **Tried, and taken out:** reading `/proc/locks`. It skips lines while locks come and go, so it took 16 readings. Beside 4,000 handles an upgrade then took 165 s, and stalled every lock call on the machine.
- **Tests:** `Upgrade.IsRefusedWhileAnOlderReaderIsStillOpeningTheFile`, `Upgrade.IsRefusedThenEvenIfOurOwnReadersCameFirst`.

**A copy of format 1 that was read back to front, during writes, passes the upgrade with half a transaction.** No fix is possible. The copy has the later header, and
some leaves from before the commit. A leaf of format 1 has a stamp and a checksum of its own, but nothing else in a closed file records either, and a commit that overwrites a value changes no parent.
So the copy is a file that a smaller commit could have left, and refusing it would refuse sound databases. A copy that is read front to back has pages newer than its header, and is refused.
