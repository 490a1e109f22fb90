# A lease for a lagging primary

**The problem.** Only its relay can tell a lagging primary of a forced promotion. If that relay was dead, paused or hung, the programs beside it went on confirming commits and reading old rows.
That is the ordinary failover, since a silent relay is why an operator promotes. [Release 0.9.0 left it open](replaced-primaries.md#a-primary-with-no-relay), because no cure can also let commits go on with no relay.

## The options

| option | verdict |
|---|---|
| Shut the primary when the relay's lock goes | It was tried for 0.9.0. It misses a pause and a hang, and every restart of a relay needs every standby |
| A lease that the standbys grant | One standby that is down would stop commits, which is a quorum |
| A lease that the relay renews at each turn of its loop | A relay that dies just after each start renews it, and never answers the candidate. The model finds that as `EXTENDED_UNHEARD` |
| **A lease from a moment since which the relay has listened for half a second** | Chosen. A candidate that keeps asking has had its answer by then, and is refused. Each turn counts for 0.1 s at most, since a greeting takes several |
| After a lapse, ask the others, but excuse their silence | It would spare a primary whose standby is down. But a machine often wakes before its network, and the new primary's relay may be restarting just then. The model finds that as `REVIVED` |
| **After a lapse, take the ordinary roll call** | Chosen. It adds no state: the mode is `shut_primary` |
| A lease from `init` on | Commits would stop between `init` and the relay's first start. No host can be promoted before it is listed, so the lease is endless until then |

The lease is one word in the shared memory. It is an uptime, which is the same in every time namespace and goes on while a machine sleeps. It is always dated from before its evidence, so a relay that is paused before the store writes a lease that has run out.
Onlookers cannot see that word, and a paused relay keeps its lock. So the lock's byte now says when the lease ends, to half a second.

## What reading found, before any test

- `WriteGate::ban` did nothing if the gate was not open, and a lapse made it so. The tenure then outlasted a demotion, and an old transaction could commit after a later promotion. `Lease.ThatHasRunOutEndsTheWork…` tests it.
- A candidate's own pause counted towards its wait, though the relay could have listened unasked meanwhile. The wait now starts again after a gap of 0.25 s.
- A candidate that stood back for another dropped the silent hosts for good, though the old primary could pass a roll call meanwhile. It now asks them again.

## Callers that wait

Release 0.9.1 counted every turn of the relay's loop, [even one that answered nobody](bugs/relay-that-answered-nobody-kept-its-lease.md).

| option | verdict |
|---|---|
| A lease that the other hosts grant | As above. A standby that is down grants nothing, and looks just like one that is being promoted behind a full backlog |
| Hold the lease back until every caller has been greeted | One idle connection, as from a port scanner, would stop the primary |
| **Count only turns that leave no caller waiting, and begin again if one is dropped** | Chosen. Such a turn has answered all that had arrived, so what is left to do is the caller's |
| The candidate begins its wait again when a handshake shows the cluster's key | Written, and taken back. A relay of another database with the same key would put the promotion off for ever |

The cost is that a flood can end a lease: more than 64 connections that have not greeted and a new one in every half second, or more than 16 in every turn, for 4 s. The primary then takes its roll call.
The rule still counts on a candidate's handshake crossing the network within a second. A call that the network loses, or the kernel because 4,096 others wait, is a case of a host that is cut off. A candidate with the wrong key [is refused](bugs/promoted-beside-a-primary-with-another-key.md).

## The checks

`lease.pml` holds in 4,214 states with a lease of 5 ticks, and in 41,399 with 10. It finds each of its eight mistakes.
The simulator draws leases from 20 ms, so that its pauses and kills outlast them, and fails if a write that began after one is confirmed. The planted bug is `lease_never_ends`. It still does not run a promotion's roll call, which `Promotion.Finds…` do on real processes.

Its author, a model, also ran 24 forced promotions on real processes, while the primary's relay was killed or paused again and again, and ran for at most 40 ms in between. The new primary was then killed, so that no news could come.
The last call that the old primary answered had begun at least 0.6 s before the promotion returned. [A tester](testers-of-0.9.1.md) then tried about 25 cases, and found none.

Older tests used a primary for a few seconds after its relay had stopped, and would have failed only under load. A trial build that slept for a whole lease after each stop found them.
They now call `keep_lease`, which stands for a relay that is cut off, and keep their assertions. `ReturningPrimary.GoesOnOnceEveryStandbyAnswers…` no longer kills the primary's own relay, which is the promise that was given up.

## The costs

- Commits and fresh reads stop 4 to 5 s after the primary's relay does. They come back only once it runs and every listed host has answered or is removed. So remove a lost primary after a failover, or the next long stall of the new one's relay needs an operator.
- A forced promotion takes 5.5 s if any host refuses connections, where it took 1 s.
- A promotion with no relay opens the primary for 5 s only, unless it is the only host.
- A lagging primary's snapshots and commits each read the clock a few times. Other databases do not.
- An onlooker of 0.9.1 beside a relay of 0.9.0 takes that one's random byte for a lease. It gives `busy` with a chance of the host's uptime in 34 years, until that relay is upgraded.

## What is left

A primary whose relay runs, but is cut off, [cannot know](limits.md#a-lagging-primary-is-replaced-while-nobody-can-reach-it). Nor can a machine whose clock stood still while it was frozen, for the rest of its lease.
A program in a time namespace needs `/proc` to learn the host's uptime. Both hosts need 0.9.1. A call that began before the lease ended may return after the promotion, and its commit is among those whose loss the operator accepted.
