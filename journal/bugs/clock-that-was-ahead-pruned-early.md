# A clock that was ahead pruned the archive early

**Found by** a tester, which is a model, on release 0.7.1.

**How it showed.** A host with `--archive-keep 7d` ran with its clock 30 days ahead. A commit of a few seconds ago was pruned.

**Cause.** By the dates alone, a leap forward looks like a time with no archiver.

**Fix.** Archivers store readings of the date, the uptime and the boot's id. Pruning lengthens its period by a leap that the readings of one boot show, if that is its own or a writer's.
It writes nothing for this, and never keeps less than it did.

**Tests.** `NotedClock.That*`, `NotedClock.Of*` and `NotedByAnArchiver.AClockThatWasBehind*`.

**Cost.** Two empty objects for each boot, step or change of role, and three small requests an hour. After a leap, more stays for about one period.
If a writer's boot ended with its clock far ahead, that happens when the true time gets there.

**What failed.** acd1882a also compared boots, through a steady time that believed at most a day across a restart. Another tester, also a model, showed three ways in which that lengthened pruning for good:
a weekly job on fresh machines kept all 30 bases of 30 weeks, and old bases stayed after a standby had started with its clock ahead, or had run for two seconds with it behind. That part was removed before the release.

**Left.** A clock that is ahead from the start of a boot still prunes early. Nothing on the host tells that from a time with the power off.

**Script.** `archive/clock-that-is-ahead-at-a-boot-prunes-early`.

**Caused by the fix, and open.** A third tester, also a model, showed it just before the release, in `archive/host-with-no-clock-never-prunes`. A host that boots in 1970 and gets its date after its archiver has started shows a leap of decades at each boot.
If it restarts about once a period, one always counts, and nothing is pruned: 29 bases stayed where 0.7.2 leaves 6. A cure would count only the part of a leap after the latest date that the archive had before that boot.
That was not tried, since a mistake in it would prune too early, and no tester was left to check it. The fix stays, since the old bug lost data.
