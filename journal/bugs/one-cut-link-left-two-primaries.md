# One cut link left two lagging primaries

An independent tester (a model) found it. With only the link between a and b cut, b was promoted. It greeted c every second, yet c followed a, which confirmed commits.

**Cause.** A standby ignored later terms, and passed none on. The promotion asked nobody.

**Fix.** The promotion is refused while c hears a. If c learns of it later, it leaves a and tells that. See [the rule](../replaced-primaries.md).

**Cost.** A forced promotion waits for silent hosts, for up to 5 s.

**Test.** `Promotion.AStandbyThatIsToldOfOneLeavesItsPrimaryAndTellsThat` and `HostMachineTest.AcceptingLossExcusesSilenceButNoSignOfALivePrimary`.
