# A host was promoted beside a primary that had another key

**Found by** a tester, which is a model.

**How it showed.** A standby was down while the cluster's key was changed, and came back with the old one. Its promotion was forced. The primary's relay turned each handshake down, the promotion succeeded, and both hosts confirmed commits.

**Cause.** A refusal of the key counted as silence, though it shows that a relay listens, and so keeps its lease.

**Fix.** Once a host has refused every key, the promotion is refused, as beside another release. That holds for a quorum's forced promotion too.

**Cost.** A standby with the wrong key, or any server of TLS at a lost host's address, now holds up a forced promotion until it is stopped or cannot be reached.

**Tests.** `Promotion.IsRefusedBesideAPrimaryThatHasAnotherKey`. Seven older tests had cut a host off by giving it another key. They keep their assertions, and its connections now fail too (`Site::start_cut_off`).
