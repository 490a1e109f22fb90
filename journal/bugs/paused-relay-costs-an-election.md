# Open: a relay that wakes from a pause causes an election

**Found by** a tester (a model) in the final check of 0.7.3. 0.7.1 and 0.7.2 have it too, though the changelog of 0.7.0 calls it fixed.

**How it shows.** The spare carries commits while the primary's relay is paused. When that wakes after a second or more, and etcd is up, the epoch rises and writers may get `not_primary`. Nothing is lost.

**Cause,** by reading. `Node::propose_as_leader` raises the epoch if the leader has not been healthy for twice its patience, and the spare's progress does not count as health.

**No fix was tried.** The cure to try is to count the spare's proven echo, in the model first. `standbys/paused-relay-costs-an-election` is expected to fail.
