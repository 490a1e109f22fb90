# A conversion paused for 2 s, and the cluster's commands gave up too soon

Testers, which are models, found these on the real programs.

| how it showed | cause | fix | test |
|---|---|---|---|
| With a silent member of etcd, giving lagging standbys a quorum paused commits for 2 s | Each proof that a key is absent waited a second for that member. One was for the record, and one for the list of removed hosts | The list is read only for a host that the record lacks. The other second stays | None. The script of the known issue times the whole |
| `cluster run` restarted its program in that pause, and stopped it on an only voter | It took a primary that holds its writers for a replaced one | It keeps a program that runs. It still starts one only when commits are taken, since a host that waits to found a quorum may have been replaced | `AProgramRunsOnWhile…` |
| A relay that started during `promote` ended with "already has a relay" | The command holds the relay's lock | The relay waits up to 30 s for a holder that has no socket for commands | `ARelayThatStartsWaits…` |

**Tried and undone.** A founding waited only 0.1 s once most members had answered as one cluster. The pause was then 0.5 to 0.7 s in 15 of 16 runs, and once 1.7 s. But that wait guards against a second quorum, if those members were rebuilt.

**Not chosen.** To ask etcd before the writers are held would hide the wait, but a replaced primary would confirm commits for a second longer.

## A report that was no bug

`cluster run` was said to keep its program for 16 s, not 5, while a replaced primary's relay was paused. The script counted from the pause, but the spare keeps that host the primary for 10 s.
On 0.7.0 the program's last commit was confirmed after 10.0 s, another host was elected after 10.6 s, and the program ended after 15.8 s. An idle program gave the same times.
The script would have had the only running copy of the program ended on the true primary. `AProgramIsStoppedOnAPrimaryWhoseRelayStaysPaused` replaces it.
