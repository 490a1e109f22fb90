# Two closers each left the log to the other

Found by a tester, which is a model, in trying to break the fix for a reaped worker's locks.

- **Seen:** a worker was killed and reaped, and two handles then closed together. Both succeeded, and the log stayed, in 18 of 20 runs.
- **Cause:** each saw the dead worker's lock as a user, and took the other closer's lock on the log as proof that the user lived.
- **Fix:** a user holds one more byte of the log, and drops it before it looks for others. Another byte shows a handle that tells in this way, so that those of 0.2.0 still count as users.
- **Cost:** two lock calls for each handle. Beside only handles of 0.2.0 and another closer, a close can wait a second.
- **Test:** `LastClose.IsNotLeftToAnotherCloser`.
