# Numbers that only rise

## When each runs out

The rates are 25,000 commits a second, each with 1 KB of log, and one opening a second. The default segments of 4 MiB then give 6 generations a second, and at most 100 checkpoint steps are assumed.
A dash means that the rate does not move that number. The list comes from searching the shared state, the file's records and the protocols, and the times are computed, not measured. The tests are in `counters_test.cpp` and `positions_test.cpp`.

| number | boundary | by commits | by openings | what happens there | tested past it |
|---|---|---|---|---|---|
| position | 2^53 | 11 years | 34 minutes on a kept log, else 12 days | It no longer fits a double, so keep it as an integer or as text | by the next rows |
| position | 2^54 | 23 years | an hour, or 24 days | Generations pass 32 bits. They have 64 | yes |
| position | 2^61 | 2,900 years | 6 days on a kept log, else 8 years. 22,000 restores | Skips end. [The archive refused its bases](bugs/skips-used-up-the-positions.md) | yes |
| position | 2^62 | 2,900 more years | 5,800 more years, at 3 generations each | It looks like a token. Restores by 0.8.0 got there, and [watches and onlookers failed](bugs/counters-past-their-boundaries.md) | yes |
| position | 2^63 | 5,800 more years | 11,000 more years | Backups and bases are refused. 87,000 restores by 0.8.0 got there, and such a file needs a dump and a load | no |
| commit number | 2^28, 2^32, 2^40 | 3 hours, 2 days, 17 months | 8 years or more | A ticket has fewer bits of the nonce. A page of nonces counts from its own first commit | yes |
| commit number | 2^44 | 22 years | never | A ticket has no nonce | yes |
| commit number | 2^60 | a million years | never | Tickets end | no |
| ended epochs | 2^16 to 2^20 rows | – | 18 hours to 12 days | The oldest are forgotten, as the manual says | by older tests |
| opens in one session | 2^31 | – | 68 years | Opens fail with `limit_exceeded` until all have closed once | yes |
| checkpoint steps in one session | 2^32 | 16 months or more | – | The tally carries into the session's tag. [That stopped commits](bugs/counters-past-their-boundaries.md) | yes |
| flush rounds, signals and bells | 2^31 or 2^32 | 1 or 2 days | – | They wrap, and are only compared for equality or subtracted | yes |
| a seat's mark in the gate's line | 2^32 | 2 days | – | One waiter may be passed over, and then competes out of turn. The line is only a hint | yes |
| a lease's count | 2^44 | 11 years of one session | – | It wraps. Waiters then no longer share when they first saw a stall, and each waits its own time | no |
| tickets for locks | 2^47 | 178 years of one session | – | | no |
| a mirror's serial | 2^32 roots | 16 months or more | 68 years or more | It wraps, and is compared for equality. A mirror whose leaf is never written for just so many roots would count again for one root | no |
| a host's forwarded requests | 2^44 between two on one receipt | 22 years, or 8,000 new links | – | The later receipt no longer shows that it is later | no |
| dates | 2^48 ms | the year 10889 | | | no |
| table ids, hidden ids, versions in the root page, marks, root serials, other tickets, terms, the archive's serials and odometer, the feed's total | 2^64 | 20,000 years or more | never | | no |

With segments of 16 KiB, the positions go 256 times as fast, so that 2^61 comes after 11 years. Page numbers, slots and segments are used again, and do not only rise.

## Positions of other files

A restore, a copy and a standby's log bring pages that hold another file's positions. [Three kinds were compared](bugs/increments-that-never-restored.md) with the file's own. For a bulk load's start there were these options:

| option | verdict |
|---|---|
| Distrust an id above the present position | Unsafe. The positions can pass the id during the load |
| Never read an id as a position | Safe and simplest, but every backup that overlaps a large transaction costs an increment of every page. Two tests and the manual promise otherwise |
| A flag in the entry | A host of 0.8.0 would read it as "the loans are spent" |
| An even id is the position, and an odd one is none | Chosen. The load decides as it starts, when it knows both numbers. No format changes |

Entries that 0.8.0 made do not follow that rule, but they are dead by the time that 0.9 has the database, and a dead load's pages never come into use.
