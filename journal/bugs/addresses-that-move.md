# Addresses that move, and a copy with no room

Testers, which are models, found these. The tests are in `tests/cluster/`, and each failed without its fix.

| how it showed | cause | fix | test |
|---|---|---|---|
| Three hosts restarted at each other's addresses, and nobody was elected | Each waited for another to give its address up in etcd | A member may move to a listed address, since a greeting names whom it is for | `HostsThatTradeAddresses…` |
| A demoted primary never followed through a floating `--join` address | An address that had led to the relay itself was dropped | It is tried again each second | `AnAddressThatLedToTheRelayItself…` |
| Two lagging clones with one name and address kept taking each other's link | The same address passed for a restart | It does so only once the old link has been silent for twice `--failover-after` | `ACloneWithTheSameName…` |
| A standby stayed behind, since its kept log left no room for a copy | Only commits and checkpoints took that log back | A copy that meets a full disk does too | `TheKeptLogGivesWayToACopy` |

**Cost.** A member that is restarted with another's `--address` by mistake is no longer refused by itself. Its peers say which name they found there.
