# Removals, and an etcd that is out of space

A tester, which is a model, found these. The tests are in `tests/cluster/one_history_test.cpp`.

| how it showed | cause | fix | test |
|---|---|---|---|
| `remove` shut out a relay of 0.6 that was down | The record listed removed hosts unless an old relay had a link | That list has a key of its own, and the record has one format again | `ARemovalLeavesTheRecord…` |
| A removed host kept its marks outside the folder | Only a relay that had seen the new record deleted them, and each start wrote them again | The relay asks etcd whenever it is not listed, and as it stops | `ARemovedHostLosesItsOuterMarks…` |
| The status was clean while etcd was full, and so could elect nobody | Relays only read | Every 2 s a read carries a write that never happens, which a full etcd refuses | `TheStatusTellsOfAnEtcdThatIsOutOfSpace` |

**Cost.** Each relay adds an entry to etcd's own log every 2 s, though no revision. A relay that stops may wait a second or two for an etcd that has just frozen.
