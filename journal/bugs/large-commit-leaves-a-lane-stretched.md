# A large commit could leave a lane stretched

**Found by** [the review of 0.6](../review-of-0.6.md), which a model made by reading. It was never seen.

**Cause.** With small segments, a large transaction's last commit may raise its draft's limit of pages. A further try can move it to another lane, and only the last lane's limit was put back.
A later commit in the first lane could then take more pages than usual, though a record that did not fit was still refused.

**Fix.** The limit is put back before each step that may change lanes.

**Test.** None, since no call was found whose result shows it.
