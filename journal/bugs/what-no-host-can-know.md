# Losses in a cluster that no host can prevent

Each was weighed again for 0.7. In each, two runs look the same to the host that must decide, and the promises ask for opposite answers.

**A lagging primary that is cut off.** One that has restarted [now waits](returning-lagging-primary-confirmed.md). In one run `a` runs on while `b` is down. Lagging standbys promise that commits go on, which is why an operator chooses them.
In the other, `b` was promoted and is cut off from `a`. `a` has the same disk and hears nothing in both, so it confirms in both. To wait for `b` is what a quorum does, and `init` now makes the operator choose.
The commits are not overwritten: `a` is refused as `parted`, and keeps its files.

**A machine that is restored while one of its links lives.** `b` is imaged, acknowledges `a`'s commit, and is restored. `a` dies. If `c` sent nothing meanwhile, and all that took under `link_timeout`,
then `b` and `c` are byte for byte as in a run in which the commit never reached `b`. There they must elect. A link that carried anything in between is dead, since TCP and TLS have moved on, and heartbeats come every 50 ms.
The model loses the commit so (`standbys/restored-voter-with-a-live-link-loses-a-commit`). That bound holds only for what is sent today: `b` could make a round trip to `c` between each sync and its acknowledgement, or else wait until that link has timed out.
Every commit would then wait for the slowest voter, and for a second whenever one is paused, which is what a quorum is there to avoid. That was later [built as a trial, and its price measured](../restored-voter.md).

**A ticket from a machine that was rolled back.** [The earlier bound](../losses-that-stay.md#a-machine-that-is-rolled-back) stands: only a random number for each commit tells the two branches apart.
A new epoch after a jump of the clock was not built. A restored guest's clocks go on from the image, and are stepped only later, when the tickets are already out.
Nor was one after a change of the kernel's generation id, which needs a hypervisor to test, and which not every hypervisor has. Neither would pass `standbys/rolled-back-machine-confirms-an-undone-ticket`, where no clock jumps and no id changes.

**What was cured** is the loss that needed only a restored primary and another host's lost disk in turn. With a round after each of the primary's syncs, the model holds for two epochs, two commits and two such losses
(`check.sh 0 2 2 2 2 0 0`, 82.7 million states, with its limit on memory raised). The protocol's simulator now lets other hosts forget while an image is kept.

## Others of the same kind

**A whole machine that is put back to before its quorum.** Its disks, with every mark, are byte for byte those of a run in which no quorum was ever made. There the database must answer with no relay and no network.
Only another host knows better, and only the relay can ask it. An image from after the host joined the quorum answers nothing until it has caught up.

**A standby whose last commit the primary has forgotten.** In one run the primary had that commit, and forgot its epoch on a full disk. In the other the primary's files were put back to just before it, and it forgot the epochs that followed.
Neither the log nor the history is left to tell them apart, and in the second a copy would overwrite the only disk with a confirmed commit. So the primary refuses, and says that it does not know. Never to forget would stop erases on a full disk.

**`poll` after a failed flush.** The bytes may or may not have reached the disk, and a later flush may succeed or never come. `outcome_unknown` is the true answer then, and the same ticket can be asked about again. The script is `admitted/poll-doubts-a-commit-that-survives`.
