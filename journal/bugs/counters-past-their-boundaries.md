# Two numbers failed just past their boundaries

**Found by** a model that [listed them](../counters.md), and shown by the tests below.

**How it showed.** A file that 0.8.0 had restored 43,700 times refused every watch, and its onlookers' snapshots were not kept if there were many. And the 2^32nd checkpoint step of a session could make the file pass for overwritten, which stopped its commits.

**Cause.** Positions from 2^62 on passed for tokens, and their pins lay among other locks. A tally counted only if its high half was the last one's, and the count carried into that half.

**Fix.** Where a file's positions have got so far, an even number is a position, since tokens are odd. Pins are used again after 2^62, and stand for the position nearest to the log. Tallies are compared by their difference.

**Cost.** In such a file a rounded token is no longer always refused as one. It is then a position that the handle never gave out.

**Test.** `Counters/Positions.PassTheirBoundary` and `Counters.OfCheckpointSteps…`, seen to fail without each fix.
