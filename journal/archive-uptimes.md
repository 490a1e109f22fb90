# Uptimes in place of dates

## The problem

The archive ordered and aged everything by dates, and mended that case by case: archivers stored notes of their own clocks, and five rules dealt with dates that were over a day off.
In 0.7.3 twelve scripts still failed. In six, a restore to a time gave other rows. One pruned commits that were seconds old, two kept erased rows, and three refused sound times.
All the wrong restores had one cause: a step of the clock was known only if an archiver happened to run on that host at that moment.

## The options

A model of the six scripts tried three rules, and then 300,000 random histories in which each boot had one commit under a right clock.

| rule | the six scripts | random histories |
|---|---|---|
| a stamp that never falls | wrong in 6 | not pursued |
| the same, but it also runs on with the uptime | wrong in 2 | not pursued |
| record the boot and the uptime, and ask every setting of the boot | refuses 6 | none wrong, and none refused among the 100,000 with no step |

The third is built. [archive-format.md](../docs/internals/archive-format.md#clocks) has its rules.

## Where the code differs from the model

- **The dates still find the commit, and the uptimes only check it.** The search by dates already knew about forks, gaps and files that were put back. The check needs just the two readings around the commit, and no order of all boots.
- **A boot counts from its first reading, not from its start.** The model knew only restarts. A new primary, or a host to which a volume was moved, has been up for months, and counting from its start would refuse all those months.
  Only where a lone database's dates fall across the change does it count from the start.
- **Between two boots, a contradiction anywhere in the span refuses it.** The model answered there from a boot that was wrong throughout, even where the boots around it showed that. This one rule replaces the three that looked for dates a day off.
- **A setting before 2020 is never the right one.** Otherwise a host with no battery clock would need a point for every time.
- **The trailer grows by 24 bytes, not 16.** A trailer used to be told from an entry by being shorter. Now it has a mark where an entry has its size.
- **The boot's id is kept in the shared memory.** Some containers are shown an id of their own, and two of those that took turns would have made two notes for each commit. The uptime is the host's, with a time namespace's offset taken off.
- **The odometer counts only while its archiver sees the head unchanged.** The first design raised it to its starting value plus the archiver's uptime. An archiver that was cut off for a day would then come back and age another's fresh objects by a day.
- **Whoever is in the boot of the head's writer adds the uptime since.** Otherwise an archive that only gets a nightly `archive base` would never age.

A version in the head was not enough to keep old releases out. With the head lost, their pruning would have taken the parts of every new base for abandoned, since they cannot parse its name. Hence a second, permanent head. The prunings of 0.7.1 and 0.7.3 were seen to stop at each.

## What it costs

A record of a node has 24 more bytes and two more readings of a clock. Any other database has neither. No timing was made.

After a step of 20 ms or more, every time of that boot that is nearer to a commit than the step's size needs a point, before the step as well as after it. That looks harsh for a clock that was ahead for one idle second.
But a clock that is right, then a day ahead, then right leaves the same readings as one that is a day behind, is put right, and falls behind again. To believe the usual setting is a guess, so the restore refuses and prints each point.
The three scripts that asked for an answer there became this one rule.

Times in objects of version 1 are refused too. Their clock notes are no longer read, so an answer would be less safe than it was in 0.7.3.

## What no design can cure

**A clock that is wrong at every recorded reading of a boot, and that no other boot contradicts.** Take two worlds. In one, the clock is right and a commit is made at noon. In the other, the clock is an hour behind from the start of the boot, and everything happens an hour later.
Every call that a process can make on that host returns the same in both, so the archives are the same bytes. A restore to half past twelve must have the commit in the first world and lack it in the second.
Any rule gives both the same answer, and to refuse in both is to refuse every time of every sound archive. Only a second clock could tell them apart, and that is one more clock that may be wrong.

**A setting that nothing recorded.** If the clock is set and set back between two readings, or shows a time before a boot's first reading or after its last, no code of Wharf's need have run meanwhile.
The archive is then the same bytes as if that had not happened, and a time that somebody read off the clock in between means another moment than it does by the recorded clock.
Since 0.9 an archiver on the writer's host sleeps on a `timerfd` that the kernel cancels at each setting of the clock, and records that setting at its next round (`clock_watch.h`).
It also looks every 50 ms. Only that path is tested, since no test may set the machine's clock. So what is left needs that no archiver runs there, or that it dies before that round.

The bucket's date was weighed as a second clock for a boot that is wrong throughout. A folder has none, it is exact only to a second and a round trip, and a proxy or a server on the same host may supply it.
To take it as one more setting would refuse every time of a sound archive whose server's clock is off. S3 itself refuses a host that is 15 minutes off.

Without `/proc` each session counts as a boot of its own, so a step between two sessions shows only if it reverses the order.

## The feed

The feed had the same fault: one commit under a clock that was 2 s back, 4 s after the one before, was missing from `feed read --since`. It now calls the archive's rule, which moved into the engine as `RecordedClocks`.

| where the feed keeps its clocks | for and against |
|---|---|
| one range of fallen times, in the root page | Built first. It missed every step that reversed no two commits. It also lay at offset 448, inside the room that the list of hosts had taken meanwhile, so each could overwrite the other |
| the boot and uptime in every commit's row | 16 bytes a commit and a format flag, and a search would still need a list of the settings |
| a new volume at each change, with the setting in its record | A flag too, and two more pages for each change |
| a note at each change, after the pieces in a volume's tree | Chosen. Earlier releases read that tree only by exact keys, so it needs no flag, and the notes expire with their volume |

A commit reads the uptime once more, and compares its setting with the cached note. Only if they differ does it take the careful reading, which a pause cannot spoil. No timing was made.

The feed's times still never fall, so the true date of a commit behind a fall is lost. Its uptime is then taken as the latest that it can have been, which refuses more and never less.
Unlike the archive, the feed forgets a setting when its commits expire. So a busy host gets answers again a day after a step, but a wrong setting that outlasts the feed is believed.
Commits that an earlier release adds to a volume with notes count as made under the last note.

`keep_age` went by dates too, so a clock that leapt a month ahead emptied the feed. A volume that is old by its date now has the leap taken off: the present setting less the first that this boot noted from the volume's end on.
Time between boots still goes by the dates. Counting none of it, as the archive's odometer does, would keep erased rows for many days on a host that is seldom up.

### Ages in the feed

In 0.9 the feed keeps a boot's settings, and [ages by uptimes](bugs/feed-aged-by-dates.md). The hard part is the time between two boots: a clock that is a month ahead and a month with the host down leave the same readings.

| the time between boots | verdict |
|---|---|
| counts by the dates, as in 0.8 | One boot with a wrong clock loses changes for good |
| counts up to a share of the period, or all but the longest gap counts | Two wrong boots still expire early |
| never counts, as in the archive | Never early. But a host that makes one commit in each boot, or has no `/proc`, would keep erased rows until the feed is full |
| never counts, but the dates are believed once 16 boots in a row agree | Chosen. It is early only if the clock was wrong throughout a commit's boot, or throughout all 16 |

A new boot's uptime counts from its first reading, since after a failover the new primary has been up for months.
The readings are rows of their own, because release 0.8 refuses a note of any other length and would misread a note with no commit.

## Verification

`archive verify` listed again for as long as objects were going, so beside steady pruning it outwaited real damage and exited with 0. It now takes a hold under which a pruning removes nothing. One who may not write a hold gets an error after 16 listings.

## How it was checked

The twelve scripts were run on the real programs under libfaketime. None gives wrong rows or prunes wrongly any more, and the three that asked for an answer get the refusal with their point.
They became tests that shift the clocks inside one process, and take a tenth of a second each. The random test does the same with a real database and archiver, and passed 1,600 seeds.
