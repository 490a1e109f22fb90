# A restore that the hypervisor announced went unheard

**Found by** a model, which read Linux's `vmgenid` driver while it looked for a cure for [the restored voter](../restored-voter.md).

**How it showed.** A voter that was restored before its links had moved stayed sure, and a commit could be lost. The protocol's simulator shows that. The engine's own sign of a new generation could not come at all on Linus Torvalds's kernels.

**Cause.** The relay looked for no sign. The engine waited for a reseed together with a device event, but Linux sent that event only in 6.8, and shows its count of reseeds only from 6.11. Some vendors still add the event.

**Fix.** The kernel's own reseeds are at least a minute apart, so one more than that allows is a sign (`platform/vm_generation.h`). The engine begins an epoch at it. A quorum's node does nothing but send heartbeats until every voter that it lately had a link to has echoed on one from before, and
ends its run if that takes half of `--failover-after`. Its fallback sender gives up its commission. No real machine was restored.

**Tests.** `Protocol.AStandbyThatIsToldOfItsRestore…`, `.APrimaryThatIsToldOfItsRestore…`, `.AFallbackSenderThatIsToldOfARestore…` and `.AFalseSignOfARestore…`; `Rollback.AReseedThatComesTooSoon…`; the suite `VmGeneration`. The cluster's simulator gives false signs.
