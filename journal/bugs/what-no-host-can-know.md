# Three losses in a cluster that no host can prevent

Each was weighed again for 0.7. In each, two runs look the same to the host that must decide, and the promises ask for opposite answers.

**A lagging primary that returns.** In one run `a` restarts while `b` is down. Lagging standbys promise that commits go on, which is why an operator chooses them.
In the other, `b` was promoted and is cut off from `a`. `a` has the same disk and hears nothing in both, so it confirms in both. To wait for `b` is what a quorum does, and `init` now makes the operator choose.
The commits are not overwritten: `a` is refused as `parted`, and keeps its files.

**A machine that is restored while one of its links lives.** `b` is imaged, acknowledges `a`'s commit, and is restored. `a` dies. If `c` sent nothing meanwhile, and all that took under `link_timeout`,
then `b` and `c` are byte for byte as in a run in which the commit never reached `b`. There they must elect. A link that carried anything in between is dead, since TCP and TLS have moved on, and heartbeats come every 50 ms.

**A ticket from a machine that was rolled back.** [The earlier bound](../losses-that-stay.md#a-machine-that-is-rolled-back) stands: only a random number for each commit tells the two branches apart.
A new epoch after a jump of the clock was not built. A restored guest's clocks go on from the image, and are stepped only later, when the tickets are already out.

**What was cured** is the loss that needed only a restored primary and another host's lost disk in turn. With a round after each of the primary's syncs, the model holds for two epochs, two commits and two such losses
(`check.sh 0 2 2 2 2 0 0`, 82.7 million states, with its limit on memory raised). The protocol's simulator now lets other hosts forget while an image is kept.
