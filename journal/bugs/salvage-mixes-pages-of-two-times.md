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

## What a third tester found

It is a model too, and compared salvage with a model of the rows under random damage.

| script | how it showed | cause | fix | test |
|---|---|---|---|---|
| `salvage-lists-no-keys-under-an-older-root` | With both copies of the newest root lost, rows were missing or out of date, and no range was listed | Only a page with a later whole copy was doubted. Small changes lie in bundles, which only a map leads to | If there are signs of a later checkpoint that the log does not make up for, every table is listed whole. Pages of any other time than that root's are stale | `Salvage.ListsEveryKeyUnderAnOlderRoot` |
| `salvage-rebuilds-an-old-page-from-a-damaged-log` | A table got another's rows, and 5,100 sound rows were dropped | The log's checksum proved a page, but as of the log's damaged end, which lay before the last checkpoint | Such a page is stale | `Salvage.DoubtsAPageThatADamagedLog*` |
| `salvage-lets-a-stale-leaf-claim-sound-pages` | None of a sound table's rows were rescued | A stale leaf's value claimed pages that had become that table's nodes | A stale value claims nothing, and a sound page can take what a stale one took | `Salvage.LetsNoStaleLeaf*` |

Counting every page under an older root as stale would have lost all large values, which that root still has whole. The fixes cost longer lists.

A fourth tester, also a model, broke the first of them twice:

- `salvage-lists-no-keys-under-an-older-root-after-a-crash`. Reading a root raises its horizon to the header's floor, so an older one seemed to meet a later session's log. Its serial now decides (`Salvage.ListsEveryKeyUnderAnOlderRootAfterALaterSessionsCrash`).
- `salvage-drops-large-values-that-the-log-proves`, **which the fix had caused.** The pages of a checkpoint that never ended passed for signs of a lost root, and every large value in the log was dropped. Such pages now count only with
  no header and no log, and a value with stale pages goes to `lost+found`, where it was dropped before (`Salvage.KeepsTheLargeValues*`).

`salvage-takes-a-root-that-never-counted`, from the same tester: with no header, salvage took the root with the highest serial. That had been written by a checkpoint that was killed, and the next had reused its blocks, so sound rows were lost.
It now takes the root that the log names, unless the file has one from the log's end or later. The test is `Salvage.WithNoHeaderTakesTheRoot*`.

## A guess passed for the newest root

The same tester's random damage still gave older values, or left out rows, outside the listed ranges: 1 to 5 cases in 1,000, and about 4 in 100 once the damage was aimed.

| damage | cause | test |
|---|---|---|
| The log, and both copies of the newest root | Salvage took the newest root that was left, and listed keys only on signs of a later one. A small checkpoint leaves none | `Salvage.ListsEveryKeyIfTheLogIsLost*` |
| The header, and both copies of the newest root or of its map. **No loss at all was reported** | A root of the generation before the log's passed for the one that the log began with. A session can have several of those | `Salvage.ListsEveryKeyIfTheHeaderIsLost*` |
| The log cut short, `-shm` gone, and the header's note damaged. **No loss was reported**, and a commit of 40 rows was gone | With no note, a cut looks like a power cut's | `Salvage.SaysSoWhenTheLogWasCutShortAndOnly*` |
| The root page, while a large transaction was being merged | Older rows showed through, and the report named only the catalogue | `Salvage.ListsEveryKeyIfItCannotTell*` |

**Fix.** One rule: a root that neither a closed header nor a whole log names always comes with a doubt, and any doubt lists every table whole. So do layers that cannot be read. The rows are the same as before, and the narrower ranges stay.

A search for better signs, such as loose sheets of the map, cannot be enough. A checkpoint writes its sheets side by side, so one bad stretch takes them all, and the file is then what a crash before that checkpoint leaves.
The header's note does not help either, since a checkpoint does not write it.

**Cost.** The report has a line for each table whenever the log is damaged or missing. With a damaged header and a log that names no root, a complete salvage now exits 3.

**Removed.** A page counted as stale if it was later than a guessed root. Digests tie every page to its root, so no later one can be read through it. In 1,700 random cases the test fired only for a new file's first root, whose
position is 0, like its page's. Two of the four flags about the root went with it. The choice of the root that a log began with now has a test, `SalvageWithNoHeader.OrElse*`.

**Tests that changed.** Those that ask for a listed range now also ask for its cause, or the new lines would satisfy them. `Salvage.KeepsTheLargeValues*` expects the new line.

**Left.** An *open* still accepts the log of the third row (`admitted/cut-log-with-a-damaged-note-opens`). It has to accept the same log after a power cut that took the note and the file's length.

## What a fifth tester found

It is a model too.

| script | how it showed | cause | fix | test |
|---|---|---|---|---|
| `salvage-without-a-header-takes-another-databases-log` | The result had another database's rows and none of its own, with no loss | Only the header's id was compared with the log's | With no header, the roots give the id | `Salvage.WithNoHeaderTakesNoOther*` |
| `salvage-drops-the-rows-under-an-unreadable-map` | 0 of 50,000 sound rows were rescued | An error in reading ended the page, before loose copies or the log were tried | It counts as a block of zeros | `SalvageOfBadSectors.*` |
| `salvage-sees-no-database-without-its-header` | A file that was mostly a hole "held no page" | The size of a page came from 1,024 samples | The whole file is searched, and then each size is tried on the log | `Salvage.WithNoHeaderFindsAFew*`, `Salvage.FindsThePagesThatOnly*` |

A fourth find, `salvage-gives-up-on-an-unreadable-header`, was an unguarded read in the search for pages of format 1, and went with the fix for bad sectors in such files.

With neither a header nor any root, nothing tells whose the log is. It is used, and every table is listed.

**Left at first, and fixed by 5513f120** (`operator/salvage-calls-a-sound-header-damaged`), found by a tester (a model), and caused by these fixes. Salvage doubts a log whose end neither the note nor `-shm` confirms, and a sound log may have no note yet.
The rows are right, but every table is listed. The doubt stays, since the silent loss was worse.
