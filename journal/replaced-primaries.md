# A host that is told of its successor

Independent testers, which are models, found nine ways in which a replaced primary went on, or a promotion dropped confirmed commits. Each has a file in `bugs/`. They had two causes.
A primary stopped only by writing a record, and only for first-hand news. And a promotion asked one host, or none.

## The rule

1. News of a later primary shuts the host in memory, inside the greeting that brings it. Only a roll call or a promotion opens it again.
2. Every host passes the news on, and a standby that has it leaves its primary.
3. Every promotion first takes a roll call. `--accept-loss` excuses silence, but never a sign of a live primary.

## Options

| question | tried or weighed | chosen |
|---|---|---|
| How to shut | Closing the write gate leaves reads stale. A new mode would need a case in every switch | The flag that the roll call sets is cleared, so the host is an ordinary shut primary. The gate is banned first: one that had never been open would keep its tenure through the demotion, and let an old transaction commit after a later promotion |
| Where the news travels | A new field of the greeting ends upgrades host by host, since 0.8 refuses a longer frame. A new message needs a link, and a roll call has none. `Standing::term` would record hearsay as a replaced term | `Greeting::last_term`, which among lagging hosts only repeated `Standing::term`. A relay of 0.8 ignores it. It still goes on as 0.8 did, but standbys of 0.9 leave it |
| A quorum's greeting | A lasting demotion would let a leftover relay of an ended quorum depose the right primary | It only shuts. A greeting with no primary, and a term that this host has replaced, does not even do that |
| How a promotion asks | The relay's own links cannot do it: a standby's second connection to a primary is taken for a clone's | As an inquirer, in threads, while the relay's loop goes on. The command does the same if there is no relay, for which the host's record now names the key file |
| Whom a planned promotion needs | First every address in `--join` too. An address that had never been used then blocked a sound switch | Only the listed hosts, since a successor is sure of its files. The model has no `--join`, and holds |
| A primary that is shut | To pass over it leaves a race with its own roll call | It counts as live unless it is known to be replaced. `demote` works on it |
| Who greets before a quorum's forced promotion | The command did. Judging its first answers did not cure the tester's script, in which only relays get through the network | The relay |

## The model and the simulator

The code was written first, and `lagging.pml` changed before it was merged. It has three new mistakes, and finds each: `SHUT_BY_A_WRITE` in 23,000 states, `NEWS_IS_KEPT` in 30,000 and `PLANNED_ASKS_ONE` in 88,000.
With no mistake it holds for three promotions with wrong clocks (12.8 million states). News and lost disks together passed 73 million states with no error and ran out of memory, so those searches leave the news out. They hold, with 72 and 35 million states.

The simulator already had full, failing and slow disks and single cut links during promotions. Its checks allow no loss, so it cannot replace a primary that is open.
It now shuts an open primary in the middle of its work with a rumour of a quorum, as a link is cut, and lets the roll call open it again. It does not run a promotion's roll call, which has sockets and threads.

## Costs

A forced promotion takes 1 s more if a host refuses connections, and 5 s more if one is silent. The relay answers no other command meanwhile.
A planned one needs every listed host. A new primary waits for every address in `--join`. A primary that is handing over takes no new link, so a successor whose link breaks just then must be promoted by force, or the old primary again.

## What the news cannot do

It is kept in memory. A standby whose relay restarts may follow the old primary until the new one greets it again, which is within a second. A commit that was ordered before the news is still confirmed once it is synced.

## A primary with no relay

A lagging primary whose relay is dead, paused or hung as it starts hears no news. The cure that had been described is to shut it when its relay dies.

**It was built as a trial:** each read and write looked for the relay's lock, and shut the session if that was gone. `standbys/cut-off-lagging-primary-confirms` then passed. It was not merged, for two reasons.

- **It cannot keep the promise that commits go on while the relay is away.** Take two runs in which a's relay is killed and a program there then commits. In one, b has been promoted meanwhile. Programs use no network, so a has the same bytes in both, and must confirm in both or in neither.
  The trial confirmed in neither. A tester's script for a parted host, which commits on a just after its relay's death, could no longer be set up. After any restart of its relay, the primary would also wait for every standby, so one that is down would stop it. That is worse than a quorum on the one count for which lagging standbys are chosen.
- **It cures only a death.** A relay that is paused or hung keeps its lock. With a hung disk, a relay that was restarted never came to listen, and the readers there stayed stale.

A lease would cover all three: programs stop once the relay has not run for 4 s, and a forced promotion waits 5 s for a silent host. It was not built. It turns "commits go on" into "commits go on for 4 s", puts a clock on every read and commit, and still does nothing for a partition.
So the loss can be traded for that promise, but not cured beside it. It stayed open in 0.9.0. Release 0.9.1 makes that trade, and has [the lease](primary-lease.md).

## A voter that is restored while its links live

[The described cure](bugs/what-no-host-can-know.md) is for a voter to finish a round trip to every other voter between each sync and its acknowledgement, or else wait until that link has timed out. It was weighed again by reading, and not built.

- It would work, and no cheaper variant does. To send a byte on each link without waiting fails if that one link is cut, since the restored voter and its peer are then again as in a run with no commit.
- It cannot stand beside what a quorum is for. A voter cannot tell a peer that is paused from one that has missed its byte. So the pause or loss of *any* one standby would stop all commits for a link's timeout, and every commit would wait for the slowest voter.

It stays open, with its script.
