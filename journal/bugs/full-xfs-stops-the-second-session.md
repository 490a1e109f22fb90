# On a full XFS, only the first session could open

**Found by** a tester, which is a model. From the second session on, every open for writing gave `no_space`, though the spare was whole.

**Cause.** To make room for the side files' names, an opener punched out the last 512 KiB of the main file. A closer puts the spare back as low as it can lie, so that end may be a hole already.

**Fix.** The opener goes on downwards until the file has given up that much space.

**Cost.** A few more calls in such an open.

**Test.** `FullXfs.TakesErasesFromAClosedDatabase`, with a hole at the end.
