# What an upgrade could not see

Both were reproduced by a tester, which is a model.

**An older reader that was paused in its open served old rows for good.**

- **Cause:** a reader with no write access locks its own byte only at the end of its open. Until then it holds just the frozen byte, as our readers of format 1 do, and those must not hold up an upgrade.
- **Fix:** our readers lock two bytes from there in one call, and an upgrade takes a lock of one byte for an older release's.
- **Cost:** a reader of 0.2.0 on a file of format 1 now holds up the upgrade, which says so.
- **Hidden by ours:** a query names one lock on a byte, so a reader of ours that came first hid the older one. Beside such a reader the upgrade now reads `/proc/locks`, which lists them all.
  On a busy machine one reading missed the line, so it makes 16.
- **Left:** without `/proc` it stays hidden.
- **Tests:** `Upgrade.IsRefusedWhileAnOlderReaderIsStillOpeningTheFile`, `Upgrade.IsRefusedThoughOurOwnReaderHidesTheOlderOne`.

**A copy of format 1 that was read back to front, during writes, passes the upgrade with half a transaction.** No fix is possible. The copy has the later header, and
some leaves from before the commit. A leaf of format 1 has a stamp and a checksum of its own, but nothing else in a closed file records either, and a commit that overwrites a value changes no parent.
So the copy is a file that a smaller commit could have left, and refusing it would refuse sound databases. A copy that is read front to back has pages newer than its header, and is refused.
