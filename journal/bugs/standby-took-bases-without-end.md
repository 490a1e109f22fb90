# A standby with another date took a base at every round

**Found by** a tester, which is a model. With the standby two days off, 20 MB of rows took up to 373 MB of archive in 10 s.

**Cause.** A base is dated by the primary's clock, and its age was taken by the archiver's own.

**Fix.** The age is now how far the archive's head has gone since, which is by the same clock.

**Test.** `StandbysArchive.TakesNoBaseForItsOwnDate`.
