# A paused writer in a container on a standby kept its row locks

**Found by** a tester, which is a model.

**How it showed.** A SQL transaction on rows had updated a row on a standby, and was paused in another PID namespace than its relay. Writers of that row waited for a second and their whole busy timeout. On the primary they wait for 0.25 s.

**Cause.** The standby's relay frees a seat only if it sees the process stopped. The primary sees only the proxy, whose process is its own relay.

**Fix.** The relay marks the requests of one that it cannot see, and the primary treats that holder as doubtful. A primary of 0.9.1 does so too, but for a transaction's last step.

**Cost.** Such a transaction that runs, but takes no step for 0.25 s while another waits, now loses its locks. On the primary it does so only to a waiter from another container.
A tester's six writers in one container, which worked for 0.4 s in each transaction, had 27% refused on a standby, and none before. The fix stays, since those are told and can try again, while a pause stopped every host's writers of that row.

**Test.** `Forwarding.AnIdleWriterThatItsRelayCannotSeeLosesItsLocksToAWaiter`.
