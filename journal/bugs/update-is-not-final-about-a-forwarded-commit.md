# An update was not final about a commit that its host had sent

Found by an independent tester, which is a model.

**How it showed.** A worker on a standby was killed while its request waited at the primary. An `update` on that standby read the row as absent, and a second later it was there.

**Cause.** Only snapshots and `begin` settled the host's orphans. `update` and `update_many` begin their transactions in another way.

**Fix.** They settle the orphans first, on every host of a quorum. That includes a host that has since become the primary, whose link to itself could still take a dead worker's request.

**Cost.** On a host that has ever been allowed to forward, each update looks at one word for each slot. After a worker's death it waits for one round trip.

**A promise that was corrected.** The manual also called an `update` on the primary final. That was written before standbys could write, and holds only for a commit that was made on a primary. A request may still be in the network, and only its own host can fence it.

**Test.** `Forwarding.SoIsAnUpdate`.
