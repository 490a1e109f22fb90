# Giving lagging standbys a quorum lost commits

A tester, which is a model, found these in unreleased code. The tests are in `tests/cluster/founding_test.cpp`.

| how it showed | cause | fix | test |
|---|---|---|---|
| A promoted primary that was given etcd stepped down for the one that it had replaced | It yielded to any peer that led | Each host notes the epochs that it has followed. It greets such a peer as a primary, and that one steps down | `APromotedPrimaryOusts…`, `APrimaryOustsOneFromTwo…` |
| Relays had `--etcd`, and commits were confirmed on one host | The option was heeded only as the relay started. If etcd was away the relay ended, and a standby that was promoted later lagged on | The primary first stops confirming, durably, and keeps trying. A promotion founds the quorum, and is refused while such a relay is stopped. The status tells of it | `NothingIsConfirmedWhileEtcdIsAway…`, `AStandbyThatWasGivenEtcd…` |
| A replaced primary that started first founded the quorum, and the true one was told to empty its folder | A silent peer counted as no later primary | It waits for every host that it knows of. A later primary takes over a record that has not yet had two sessions | `AReplacedPrimaryThatStartsFirst…`, `ALaterPrimaryTakesOver…` |
| A second tester found that a stray promotion took over a quorum that had committed, and then shrunk | The first fix took one voter for proof that nothing was confirmed | The count of sessions proves it, since that never falls | `ALaterPrimaryLeavesAQuorumAlone…` |
| It also promoted a standby beside a primary that was waiting, and lost a commit | The first fix made that primary stop leading | It goes on sending, so the promotion is refused | `APrimaryThatWaitsSends…` |

**Cost.** Commits wait while etcd or any host is away at the conversion, until the operator promotes a host or drops `--etcd`. A founder whose record is taken over has begun an epoch, and so is `parted`. With a silent member of etcd the pause is 2 s, of which one goes on proving that there is no record. To confirm commits meanwhile would bring back the second bug.

**Left.** If a standby is promoted while it is cut off, and the others form a quorum meanwhile, both sides confirm commits. The quorum stands, and the promoted host stops and keeps its files.
This needs a founder that does not know of that host, or a cut between that host's answer and its invitation.

**Not chosen.** To enter the quorum before etcd has answered cannot be taken back, so a wrong URL stopped a database for good. To take the hold back by a promotion would let a replaced primary outrank its successor.
