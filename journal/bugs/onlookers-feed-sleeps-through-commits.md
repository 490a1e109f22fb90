# An onlooker's feed slept through commits

**Found by** two testers of 0.6.0, which are models.

**How it showed.** In Node and asyncio, an onlooker's feed got no commit of a writer that opened, committed and closed, and gave no error.

**Cause.** An onlooker indexes nothing of a log that came and went between two of its looks. The feed's watch took an unchanged index for unchanged pages.

**Fix.** `are_unchanged` itself tests whether any log was skipped, so no caller can forget to.

**Test.** `Onlooker.ItsFeedWakesForAWriterThatCameAndWentBetweenTwoLooks`, which fails without the fix.

**Cost.** One more load from shared memory for each look.
