# The spare relay, slow links and a frozen etcd

## The spare

**The problem.** If the gateway's faults strike relays as often as workers, the primary's is paused for 50 ms every 10 s, and for 5 s every 200. With the queues that follow, we computed
that to be 1.2% of all commits, so p99 could not be within 10 ms.

| option | verdict |
|---|---|
| Two equal relays that share a session | Not built. Promises, links and reports would all have to be in shared memory, and the model done again |
| The second kills a stalled first, and takes its place | Not built. Every hiccup would cost an election |
| **A spare that only streams the open epoch** | Chosen. It has no session, so the elections' rules stand, and nothing changes between hosts but its name |
| A spare on each standby too | Not needed: the other standby makes the quorum |

The spare asks its relay over a socket, and not through a shared counter, so it is a plain state machine that the simulator can run.

**What it gains.** At 25,000/s on modelled disks, the longest wait in 30 s that had a pause of the primary's relay was 12 ms. At 12,000/s in memory, on a busy machine, a pause of 1.5 s cost an election
when the relay woke, and that second's p99 was 37 to 80 ms. A kill of the relay made it 98 and 117 ms. With a fault of some relay every 2 s, which is five times the gateway's rate and mostly kills or long pauses, the whole run's p99 was 40 ms.
Peers have since been made to dial a lost primary every 5 ms, which was not timed.

**What the simulator found.**

- The spare of an *only* voter needs no answer. So it went on releasing readers in a later epoch, though all that it sent was dropped. Such a host now has none at work (`spare_of_only_voter`).
- A spare whose host had rewound told a standby that their histories had parted.
- The mistake of sending after the ban survived 6,000 seeds, because the relay always told its spare in time. It needed a fault of its own, in which one standby and the spare hear only each other.
  The spare checks its epoch both before it sends and before it counts an answer. The planted mistake drops both, since no seed of 20,000 notices the loss of the first alone.

The model does not have the spare, nor does the simulator of the real engine. For that reason too, the relay kills its spare before it undoes or appends anything.

## Slow links

Heartbeats queued behind one commit of 4 MiB, so at 10 Mbit/s every link timed out, and each new primary sent that commit again. Cutting frames into parts, or a new field in a heartbeat, would have changed the wire and ended rolling upgrades.
So a standby counts arriving bytes, and repeats its last acknowledgement. In one run each, a value of 20 MB took 0.4.0 to its twelfth epoch, and now causes no election.
The price is that a link with such a backlog can outlive a cut in one direction by up to twice `link_timeout`, which the condition on restored machines now says.

## A frozen member of etcd

The primary's relay was killed as etcd's leader was stopped, eight times each, on a busy machine. etcd had its default timeouts, with which its own election takes 1 to 2 s.

| | seconds to the next commit |
|---|---|
| 0.4.0 | 1.05, 1.12, 1.22, 2.06, 2.09, 2.19, 2.44, 3.27 |
| asking the next member too, every 100 ms | 1.00, 1.07, 1.24, 1.31, 1.40, 1.46, 2.23, 2.84 |

One still missed the target of 2.5. We did not look at whether etcd needed two elections there.
