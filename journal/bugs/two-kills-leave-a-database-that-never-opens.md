# A closer removed the log of a session that could still be joined

**Found by** a tester, which is a model, in two forms. An open just after a worker was reaped was refused as `incompatible`, in 57 tries of 60. And two kills left a database that never opened again. 0.2.0 has both.

**Cause.** A dead process's locks on the main file and `-shm` hang on its mappings, and can outlast its reaping. Those on the log do not. A closer waited only for dead *users*, and only after commits. So it removed the log, and left `-shm` with its session.
A newcomer made a new log, and joined on the dead process's voucher. That was refused, unless the new log had the old one's inode number. Then it marked the file in use with no segment header behind it, and a kill before the next checkpoint was final.

**Fix.**

- The log stays while `-shm` is held and names it as a session's. Leavers unlock the log first and removers lock `-shm` first, so one of them still gets both.
- A leaver waits up to a second for a handle that is attached and does not hold the log, which no live one is. So both files go as a rule.
- An earlier release's closer still removes the log alone. So a newcomer does not join a session with no users whose log is empty, if that session has flushed or names another log. It waits to be first.

Ending the session instead would have made newcomers wait for the dead, and refused them after a second.

**Cost.** A close beside a dying process waits for it. If that takes over a second, the spent log stays until the next close.

**Left.** An earlier release's newcomer beside an earlier release's closer.

**Tests.** `DyingHandle.*`, one for each part.
