# A lost spool stops a relay on a full disk

**Found by** the simulator, with `--focus standbys --seeds 9230000250` at commit f6b4d239.

**How it showed.** A standby's folder had the note of an unfinished copy, but not its spool, and the disk was full. Its relay ended as soon as it was to ask for a copy.

**Cause.** To resume the copy, it created whichever files were missing, and only then looked at their sizes.

**Fix.** A copy with a missing file is discarded. **Cost.** That copy begins again, even if its spool had been empty.

**Test.** `Copies.BeginAnewIfAPowerCutHasLostTheSpool`. It has no full disk, and requires that no file is made.
