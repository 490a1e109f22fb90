# Quorums that stopped with most hosts sound

Testers, which are models, found these. The tests are in `tests/cluster/protocol_test.cpp` and `one_history_test.cpp`.

| how it showed | cause | fix | test |
|---|---|---|---|
| The status exited with 0, the primary died, and nobody was elected | The standbys had no link to each other, and the primary could not know | Relays tell each other their `Condition`, and every status lists each voter's | `AStandbysStatusTells…` |
| A primary with a dead disk was never replaced | Its programs failed before they ordered anything | Each relay probes its disk, and the primary hands over. That costs one small sync a second while idle | `EveryStatusTellsOfADisk…`, `APrimaryWhoseDiskFails…` |
| A restart stopped three hosts of four or five | An election wanted a majority of sure voters | It is enough that every majority has a sure one, since etcd names the winner. The model was changed first | `TwoDeathsAndThenARestart…` |
| A standby with a dead disk stayed a voter | It answered, and was sure | It must also sync | `ASureOneOfTwoVoters…` |
| Two sound hosts of three stayed stopped | To take a member back needed both voters | A winner adds the members that it reaches. One that had lost every link still needs `vouch`, since it cannot tell that from a restore | the same, and `AnUnsureOneOfTwoVoters…` |
| With etcd down, a pause of the primary's relay stopped commits | Its session ended with its links | The spare's links prove the new ones | `ARelayThatWakes…` |
| `remove` during an upgrade stopped the relays of 0.6 | They cannot read a list of removed hosts | [The list has a key of its own](removals-and-a-full-etcd.md) | `ARemovalLeavesTheRecord…` |
| `promote` ousted a quorum whose winners were waiting for a preferred host | It waited 3 s for a primary to be named | Winners are enough to refuse it | `PromoteIsRefusedWhileTheWinners…` |
| `switch` called a dead host the primary | It believed etcd's record | Unless an epoch has opened meanwhile, this host's relay must be or hear that primary | `ASwitchToADeadPrimaryFails` |
| After a relay's restart, a standby's lag counted from zero | It went by when the relay first saw a commit | Such a lag is unknown, and is a problem | `ALagFromBeforeTheRelaysStart…` |

The first rule for adding members let a winner make an empty host a voter. One lost disk then stopped the cluster, in seeds 10150 and 35218 of the protocol's simulator. Now only a host with a database offers to vote (`AWinnerMakesNoEmptyHostAVoter`).
With the new rule for reports, the model holds for three epochs with changing voters: with two commits, with a fresh reader, with a lost disk, and with a restored machine (104 million states). It has three nodes, so four and five rest on the simulator.
