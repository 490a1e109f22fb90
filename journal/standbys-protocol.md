# The standbys' protocol as a state machine

**The problem.** A lost host costs everything since the last backup. The engine was being rewritten for format 3, so we built
the protocol beside it, against the interface in `cluster/protocol/engine.h` and a stand-in.
[standbys-forgetful-nodes.md](standbys-forgetful-nodes.md) has the rules for old disks.

## Choices

Only the chosen side of each was built.

| question | chosen | the other way, and why not |
|---|---|---|
| Finding where two logs part | Stream from the standby's confirmed commit, and undo at the first difference | Exchanging histories needs more messages, and cannot see a reused number. At most the unconfirmed tail is sent twice. |
| Sending again | When the standby has heard a later round and still lacks the batch | A timer would pile copies of the window onto a slow link. |
| etcd's data | One record, and each change worked out afresh from the newest | With a key for each report, every lost answer needs its own recovery. Here two reports collide, which costs one more transaction. |
| Who names the primary | The winner itself | Anybody could, but only the winner can check its log against the other reports. |
| Fresh reads | Two numbers in the stream's own messages | Separate requests would need their own retries. |
| Receiving a copy | Beside the old files, which it replaces in one step | Undoing the tail first is the mistake `UNDO_TO_CONFIRMED`: the tail may be confirmed elsewhere. |
| A primary without a quorum | It asks for an election, and leads until etcd agrees | Stepping down while etcd is out of reach would leave nobody to lead when the quorum returns. |
| The relay's loop | One thread on libcurl's poll, which takes our sockets too | An event library would be a second loop to marry to libcurl's. |

## Timing

Three processes and one etcd ran on loopback, with default settings, the stand-in engine and files in memory, on a busy 32-core
machine. So these figures show the protocol's own delays, and nothing about the engine, disks or throughput. Each is of 60 trials,
and every answer in them was right.

| | least, s | median, s | most, s |
|---|--:|--:|--:|
| from killing the primary to the next acknowledged commit | 0.505 | 0.528 | 0.552 |
| the same for pausing it | 0.501 | 0.528 | 0.548 |
| the gap in commits at a planned switch | 0.014 | 0.028 | 0.078 |

## What testing taught

- The simulator found one bug in the code, which the other entry describes, and one false alarm: a node took its own stale copy of
  the record for proof that etcd had lost data.
- A free mixture of faults caught 24 of 26 planted mistakes in 5,000 seeds. `no_first_commit` and `ghost_votes` need sessions that
  outlast several faults, and most faults end one. So some seeds use only two kinds of fault.
- Five of those 24 showed only as a cluster that stopped, and six as a refused node. `plant.sh` now counts only a loss or a wrong
  answer, and the simulator checks each new primary's log at once.
- `sure_too_soon` was caught at seed 210, and after an unrelated change survived 20,000. The first had been luck. Aiming seeds at
  old disks did not help by itself. A host always lost its power with its disk, so its peers waited out their links before it could
  start to catch up. It now closes them half of the time, and seed 13,760 catches the mistake. Deposing the primary just as the node
  starts to follow gained little (seed 13,165), and was dropped. That is still rare, so the rule has a test of its own. The other 25
  mistakes are caught within 6,560 seeds.
- Without a mistake, 50,000 seeds passed, with 980,000 epochs, 98,000 old or empty disks and 75,000 restores. After the last change
  to the mixture of faults, 10,000 were run again, and passed.
- libFuzzer found no fault in the frames in 2.4 million inputs, and one in the record: a number such as 7e40 was converted to an
  integer, which is undefined. After the fix, 0.9 million more found nothing.
- The tests with real processes never let a link time out, and never assume who leads. Otherwise load would add a second fault to
  the test's own, and the cluster would rightly wait for the dead voter. Timeouts are tested on simulated time.
