# What an upgrade could not see

Both were reproduced by a tester, which is a model.

**An older reader that was paused in its open served old rows for good.**

- **Cause:** a reader with no write access locks its own byte only at the end of its open. Until then it holds just the frozen byte, as our readers of format 1 do, and those must not hold up an upgrade.
- **Fix:** our readers lock two bytes from there in one call, and an upgrade takes a lock of one byte for an older release's.
- **Cost:** a reader of 0.2.0 on a file of format 1 now holds up the upgrade, which says so.
- **Left:** a query names one lock on a byte, so a reader of ours that came first hides the older one during its open: `upgrade/own-reader-hides-an-older-one`.
- **Tried, and taken out:** reading `/proc/locks`. It skips lines while locks come and go, so it took 16 readings. Beside 4,000 handles an upgrade then took 165 s, and stalled every lock call on the machine.
- **Test:** `Upgrade.IsRefusedWhileAnOlderReaderIsStillOpeningTheFile`.

**A copy of format 1 that was read back to front, during writes, passes the upgrade with half a transaction.** No fix is possible. The copy has the later header, and
some leaves from before the commit. A leaf of format 1 has a stamp and a checksum of its own, but nothing else in a closed file records either, and a commit that overwrites a value changes no parent.
So the copy is a file that a smaller commit could have left, and refusing it would refuse sound databases. A copy that is read front to back has pages newer than its header, and is refused.
