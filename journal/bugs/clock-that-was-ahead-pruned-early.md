# A clock that was ahead pruned the archive early

**Found by** a tester, which is a model, on release 0.7.1.

**How it showed.** A host with `--archive-keep 7d` ran with its clock 30 days ahead. A commit of a few seconds ago was pruned.

**Cause.** By the dates alone, a leap forward looks like a time with no archiver.

**Fix.** Archivers store readings of the date, the uptime and the boot's id. Pruning lengthens its period by each leap that those show. Across a restart it believes at most a day, and adds that day too if the gap was longer.
It writes nothing for this, and never keeps less than it did.

**Tests.** `NotedClock.That*`, and `NotedByAnArchiver.AClockThatWasBehind*`, which was seen to fail without the fix.

**Cost.** Two empty objects for each boot or step, and three small requests an hour. After a leap, or over a day with no archiver and a restart, more stays for one period.
An archive that nobody writes any more keeps its last period once its host has restarted, unless it is pruned with `--since` or `--keep 0s`.

**Left.** A restart with a clock that is less than two days ahead still prunes up to a day early, as do two larger leaps at restarts in one period. Nothing on the host tells that from a night with the power off.

**Rejected, by reasoning.** Believing no time across a restart. A job that takes a base each night on a fresh machine would then never prune.

**Script.** `archive/clock-that-is-hours-ahead-at-a-boot-prunes-early`.
