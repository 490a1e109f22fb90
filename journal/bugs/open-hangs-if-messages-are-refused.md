# An open hung under a filter that refuses `sendmsg` or `recvmsg`

A tester, which is a model, found it.

**Cause.** The thread that answers doors gets its tasks as messages, and their sender waited for a thread that no message could reach.

**Fix.** A new pair of sockets is tried with one message, so such a filter counts as one that refuses sockets. If `sendmsg` is refused only later, a plain `write` wakes the thread.

**Test.** `Handing.ASandboxThatRefusesOnlyMessagesHoldsUpNoCall`.

**Cost.** Two system calls for each pair, of which an open makes two or three.
