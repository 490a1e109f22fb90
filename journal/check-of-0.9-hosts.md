# A check of writing from any host

A model that wrote none of this feature made the check. It read the forwarding code, and then ran the real programs on one overloaded machine, with each host in a network namespace and three members of etcd.
**It found one loss and three wrong answers. All are fixed but for a part of one.** The feature's authors wrote the fixes, and this check was run again on them.

## The method

Clients on every host record each attempt, outcome and read. A commit extends one of 48 hash chains, of which a few are hot. A quarter of the chains keep their head as the last row of a range, so that only a phantom is a conflict.
Every commit also adds 1 to a row of its own, and some do only blind adds, which a digest cannot protect. A third read a second chain.
The clients use `update`, `begin`, deferred commits alone and in series, `update_many`, exclusive transactions of each kind, savepoints, bodies that throw, and commits of several MB. Tickets are asked about on other hosts.

The judge rebuilds the chains from the final state. It then checks every outcome and read, and looks for a cycle among the commits' dependencies and their order in real time.
It caught five spoiled records: a lost commit, a stale read, a refused commit that took effect, a doubled add and a skewed read.

A second load is a bank with a ledger, a counter and unique names. It runs through records, asyncio, SQLite's VFS, SQL on rows and the LMDB drop-in.

The faults were killed and paused programs, relays and hosts; cuts in one direction, both, or by resets; slow links; old, empty, full, failing and stuck disks; etcd killed, paused or cut off;
switches, removals and `deny-writes`; and power cuts on ext4, of one host, two or all. Most runs had three hosts, one had four, and two had five.

| build | runs | faults | elections | confirmed commits | reads | runs that were wrong |
|---|---|---|---|---|---|---|
| cbfc000d, the first | 11 | 461 | 373 | 1,241,064 | 833,056 | 1, by `update_many` |
| 304e887e, where a voter confirms by itself | 7 | 776 | 602 | 2,471,930 | 994,401 | 2, by the lost deferred commit |
| b1ac4adb, with `update_many` mended | 4 | 343 | 318 | 427,997 | 106,312 | 1, by the same |
| b62c265b, with that mended too | 8 | 946 | 855 | 2,866,353 | 1,057,451 | none |
| 3cd07787, with the log's new padding | 5 | 239 | 226 | 747,599 | 332,301 | none |
| 4b0cf07d, with a minute's limit on a request | 3 | 128 | 107 | 412,427 | 152,410 | none |

An election may keep the same primary, so there were somewhat fewer failovers. The runs with power cuts had 341 of the elections. Between the first find and its fix, the judge let that one pass, so that it would hide no other.

## What broke

| find | how it was seen | outcome |
|---|---|---|
| **A loss.** `wait` confirmed the last of a handle's deferred commits, though a failover had undone an earlier one. A deposed primary forwarded as soon as its gate shut, and looked for lost tickets only once its tenure had ended | 4 commits in 320 elections, and then 6 in 84 with a load that aimed at it | Fixed in b62c265b. That load then had none in 347 |
| After `outcome_unknown`, `update_many` on a standby left up to 32 bodies with no ticket, which means that they are not committed. They could all commit, so a caller that ran them again doubled them | 5 bodies in 41 elections | Fixed in b1ac4adb |
| A standby could be granted the exclusive gate while its log still ended in the old primary's commits, since a verdict names a commit only by number. An exclusive transaction notes no reads | By reading only | Fixed in 87280037 and b1ac4adb |
| After `deny-writes`, a snapshot lacked a commit in doubt that took effect later | A script, at its first try | A wait for the request to time out still failed when the primary's relay was paused as it applied the commit. So [the command was withdrawn](writing-from-any-host.md) |
| On a deposed primary, `update_many` gave `not_primary`, SQL on rows `SQLITE_READONLY`, and the drop-in `EACCES`. Nothing was committed | Under load | Fixed in b1ac4adb and 201d4352. The last two were not seen again |

## The promises

| the promise | verdict |
|---|---|
| Each commit takes effect exactly once, and one that returned is never lost | Held |
| Transactions on all hosts are strictly serializable together, with ranges, adds and hot keys | Held. No body that scanned its chain saw a part of a commit |
| `busy`, `conflict` and `not_primary` mean not committed | Held. So did SQLite's errors other than `SQLITE_IOERR_FSYNC`, and the drop-in's other than `EIO` |
| A fresh read on any host has all that had returned, and no handle goes back | Held, also where a voter confirms by itself, and for readers with no write access |
| Tickets and points hold on every host | Held |
| It is enough to wait for the last of many tickets | Broken, and held after the fix |
| `update_many` says which bodies are ordered | Broken, and held after the fix |
| After `outcome_unknown` or a death, a snapshot on the same host is final | Held under the random faults. Broken on a denied host, as above |
| `update` goes through a failover with no error | Held for handles with a timeout of 10 s, apart from the documented report of a handle's lost deferred commits. The pause was not timed |
| The feed has each forwarded commit once, with its sender's label, at one point on every host | Held in two runs, with 69,000 commits |
| An archive is one history across failovers | Held in those two runs: its restore passed the bank's judge |
| Records can be defined and indexed on an allowed standby; 60 MB commits there, and 70 MB is refused | Held |
| A cluster of 0.8.0 upgrades host by host under load, and `allow-writes` is refused until then | Held in four runs |
| An upgrade that is done wrongly loses nothing | Held in one run: the primary first, and 0.8.0 put back on a host's new, old or empty files, at each stage |

A host that has run 0.9 cannot go back to 0.8.0 on its own files, even while other hosts still have 0.8.0. Once all have had 0.9, a relay of 0.8.0 cannot take a copy either, with or without `deny-writes`. Each refusal names its cause.

With one hot row on three hosts, a fifth to a quarter of the SQL transactions that write were refused as busy, on rows and through the VFS. Some of those had a timeout of only 0.3 s.

## Not checked

Node, C and Go; balancers and changes of key; hosts with no vote; machines that are restored with their memory; malformed requests; real machines; any speed; and whatever landed after 4b0cf07d.
Once, SQL on rows printed "retract needs a mark" on a deposed primary. Its answers were right, and the cause was not traced here.
