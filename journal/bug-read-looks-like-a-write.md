# A read-only open sets off watchers of the main file

Found by a tester, who is a model. **It is still open.**

**Cause.** A read-only handle opens the main file for writing if it may, and Linux reports `IN_CLOSE_WRITE` for any such description, written or not. A first opener needs one for its exclusive lock.

**What was weighed.** Working alone, as a reader without write access does, would keep writers out. Shared locks and a test could stand in for the exclusive one, but that handle may still recover,
close last, or have to prove its right to write. It would then need a second description in mid-session, with its locks divided between the two and its rights perhaps gone.
That changes how handles exclude each other, and was not built. A watcher can use `wait_for_commit` instead.
