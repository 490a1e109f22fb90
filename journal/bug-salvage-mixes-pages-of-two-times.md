# Salvage mixed pages of two times, and listed nothing

**Found by** a tester, which is a model. A writer was killed during a checkpoint, and then the log was damaged or deleted. `salvage` gave hundreds of keys other keys' bytes, and left out thousands of old rows, with no range listed.

**Cause.** In the middle of a sweep the groups below the cursor are newer than the rest, and only the log levels them. Salvage took both kinds as sound. So a leaf led to value pages that had been reused, or had split under a parent that had not.

**Fix.** The state that is copied is the one at the end of the readable log. A page with a later stamp is rebuilt from an older version if the log's checksum proves the result. Otherwise it counts as stale, so its keys are listed.
A large value below a stale node may be made of another's pages, so it goes to `lost+found`. That also closes the same hole for pages that stand in for a lost map.

**Cost.** Some of those values are right, and an operator has to judge them.

**Not tried.** Reading such pages through an earlier root, whose blocks are soon reused.

**Tests.** `SalvageOfHalfACheckpoint.*`.

## What a second tester found

It is a model too.

| how it showed | cause | fix | test |
|---|---|---|---|
| A table got a dropped table's rows, with no range listed | The catalogue was newer than the roots that it named, and that doubt ended with the catalogue's own walk | A tree that a stale page names is stale as a whole | `SalvageOfHalfACheckpoint.PassesOffNo*` |
| With both copies of the newest root lost, 0 of 10,000 sound rows were rescued | An older root was taken for the newest, with its pages and its count of them | A later loose copy wins, and is stale. Beside stale pages, the free list and the count hide no orphan | `Salvage.DoesNotTakeAnOlderRootsWord*` |

So `lost+found` can then hold rows that had been erased.
