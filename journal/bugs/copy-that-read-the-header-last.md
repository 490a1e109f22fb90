# A copy that read the header last passed for the live file

**Found by** the author of [the tally](copy-from-a-checkpoint-passes.md), which is a model, by reasoning. The fix below was partial, and [a tripwire](../tripwire.md) has replaced it.

**How it showed.** A copy that spanned a checkpoint, with its header read last, was put back. Later commits were confirmed, and their rows could not be read after the close.

**Cause.** The copy had the newest tally and root, and lacked blocks that the piece wrote behind the copier.

**Fix.** Each piece leaves a digest of the 256 bytes that its lowest part replaced, and each look at the file stops the session if they are back.
Asking for the new bytes would take any damage for a copy. The digest covers the root's checksum, so a sample that is late, half stored or missing, as after an earlier release's piece, matches nothing. It lies in what was padding.

**The trial** put back 100 copies of each kind, made in parts of 128 KiB, with the header last. It counted those after which a confirmed row was lost.

| the rest was read | before | after |
|---|--:|--:|
| in order, over one checkpoint | 18 | 0 |
| in order, over four | 0 | 0 |
| in any order, over one | 50 | 30 |

**What failed.** In the first build, one zeroed sector stopped every table if it was the sample's and had been new. Zeros now count only in two sectors together.

**Cost.** One more cached read for each flush and each write of a piece, and as a rule one read for each piece, which may go to the disk. Neither was timed.
Damage that zeroes the sample's sector and the next stops the session until every handle has closed (`admitted/two-zeroed-sectors-stop-commits`). No cure was tried: a copy that lacks a new block has the same zeros, so to pass them over would let that copy through.

**What is left.** A copy passes if it has the newest piece's sampled write and lacks another. Even a copier that reads in order can make one, if it overtakes a piece, or misses only sheets, a lone new sector or an earlier piece.
The layout that 0.7.1 shares has no room for a sample of every write, and each flush would have to read them all. The script is `admitted/copy-made-out-of-order-passes`.

**Tests.** `Overwriting.SoDoesOneThatReadTheHeaderLast`, which failed before, and `Overwriting.OneSectorOfZerosIsNotTakenForACopy`.
