# Verify and restore misjudged damage and times

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** A bad sector stopped a restore that an older base could serve. Verify passed a damaged head, and called pruned objects damage. `14:02/CET` was read as UTC. An idle time that the clock showed twice gave the second reading.

**Cause.** `EIO` was no damage. Verify listed once, and skipped heads and names. `TZ` took the zone for a path. The first reading was only in the head.

**Fix.** A read that fails twice is damage, and stops a pruning. Verify lists again and rereads its suspects. The first commit after the clock fell is stored with the earlier reach as its time, so that both readings are found.

**Test.** `Archive.VerifyReadsTheHeadAndTheDatabasesName`, `TakesNoZoneAfterASlashForUtc`, `RefusesAnIdleTimeThatCameTwice` and `ForkedHistories.ShowNoDamageToAVerificationBesideAPruning`. The last two were written after the fix, whose absence the tester's scripts showed. The bad sector was checked only with its script.

**Cost.** None in ordinary work.

**Again in 0.7.3.** A checker (a model) saw that `verify` skipped the new notes under `clock/`, and those under `reign/` and `yield/`. It reads them now, and `Archive.VerifyReadsTheNotesOfClocks` fails without that.
