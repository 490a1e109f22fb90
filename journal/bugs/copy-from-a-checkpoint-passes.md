# A copy from the middle of a checkpoint passed for the live file

**Found by** the author of [an earlier fix](own-copy-undoes-a-checkpoint.md), by reasoning. A tester, which is a model, wrote `suspected/own-copy-from-a-checkpoint-passes-and-loses-commits`.

**How it showed.** A copy that spanned a checkpoint was put back. Fifty later commits were confirmed, and all their rows gave `corrupt` after the close.

**Cause.** The copy had the session's header and its newest root, which was all that anyone looked for. It lacked blocks that the piece wrote behind the copier.

**Fix.** Such a copier has read the header before any of those blocks. So each piece ends by writing a rising tally in the header, under its own sync, and each look at the file requires that tally.
A paused checkpointer could take the tally back. It therefore announces the write, and a successor that sees the announcement does not require its own tally. Earlier releases ignore those eight bytes.

**Cost.** One small write for each piece. A flush makes no more calls.

**What is left.** [A copier that reads the header last](copy-that-read-the-header-last.md) has the tally.

**Test.** `Overwriting.ACopyThatHasTheNewestRootAndLacksItsPagesStopsCommits`.
