# A host was promoted beside a primary that had another key

**Found by** a tester, which is a model.

**How it showed.** A standby was down while the cluster's key was changed, and came back with the old one. Its promotion was forced. The primary's relay turned each handshake down, the promotion succeeded, and both hosts confirmed commits.

**Cause.** A refusal of the key counted as silence, though it shows that a relay listens, and so keeps its lease.

**Fix.** Once a host has refused every key, the promotion is refused, as beside another release. That holds for a quorum's forced promotion too.

The first fix was too wide, as the next tester showed. It also refused beside a removed host that a new key had shut out, and beside any server of TLS at a lost host's address, and then nobody could be promoted.
Both count as silent again. A relay never shows a certificate, and no primary waits for a removed host.

**Cost.** A standby with the wrong key, or another cluster's relay at a lost host's address, now holds up a forced promotion until it is stopped or cannot be reached.

**Tests.** `Promotion.IsRefusedBesideAPrimaryThatHasAnotherKey`, `.GoesOnBesideARemovedHost…` and `.GoesOnThoughAServerWithACertificate…`. Seven older tests had cut a host off by giving it another key. They keep their assertions, and its connections now fail too (`Site::start_cut_off`).
