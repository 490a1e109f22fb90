# A switch of the primary never took effect

**How it showed.** On a crowded machine, `AnyHost.EveryUpdateTakesEffectOnce…` failed once in about twelve runs. `wharf cluster switch --to a` waited out its two minutes, while `c` led a healthy cluster.
With eight copies of the test on one core, 8 of 24 runs failed so. Nothing was lost.

**Cause.** The operator's wish is the record's `preferred`, and whoever is elected clears it. The other winners waited only 250 ms for the heir. If it was slower, one of them took office, and the command went on waiting for a switch that nobody remembered.
The wish also vanished if the heir was named but replaced before it opened its epoch, or if the primary first called an election to change the voters.

**Fix.** Neither part changes who may win.

- The command asks again whenever another host has opened an epoch and the wish is gone. Each attempt stops the writers for a moment, so it first rests for 0.5 s, and twice as long each time after that.
- The winners wait 750 ms for a preferred host that still answers on its link. That ends before a voter can be restless. Otherwise a host that is far from etcd could lose every attempt.

With both, 40 of 40 runs passed, again with eight copies to a core.

**Tests.** `OneHistory.ASwitchAsksAgainUntilItsHeirHasOpenedAnEpoch` and `Protocol.AnHeirThatIsSlowToReportStillWinsItsElection` fail without the fix. `Protocol.AnHeirThatNeverReportsDelaysItsElectionOnlyBriefly` bounds its cost.

**Cost.** If the preferred host answers but cannot report, as when it cannot reach etcd, that election takes 500 ms longer. If it dies in the election, that takes up to 250 ms longer.

**Not chosen.** The record could keep the wish until it is met. But once the command was killed, nothing would end the elections for an heir that always loses. The field also names a restarted primary, which would then take its office back unasked.
