# Pruning removed moments that it should have kept

**Found by** a tester, which is a model, on the programs of release 0.6.0.

**How it showed.** One bad byte in a log object made `prune --keep 7d` delete bases that were seconds old. A copy's archiver pruned away an idle live database. A damaged first base after a gap cost the only sound one. A killed archiver's file stayed with no word.

**Cause.** Pruning chose from a list of ends that was made before the damage was found, kept one latest end, and did not read a path's first base.

**Fix.** It chooses again until no new damage appears, keeps every end that could be the latest, and reads every base that it relies on before another goes. It keeps other archivers' objects of the same commits, and counts young unfinished files. An archiver that has seen another history keeps a head of its own, and notices within ten rounds that its base has gone.

**Test.** `ForkedHistories.*`, and `Copies.OneThatIsOnlyLookedAtNeitherPassesForTheLatestNorPrunesIt`.

**Cost.** One GET in ten rounds, and one more PUT for each head once a second history has been seen. Earlier releases ignore the new heads.
