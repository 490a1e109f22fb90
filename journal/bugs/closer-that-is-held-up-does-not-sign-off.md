# A closer that was held up did not sign off

Found by `Unstored.AFileThatOnlySessionsHaveWrittenIsNotReadWhole`, which failed on crowded cores under TSan, and traced by a model.

**Cause.** A closer reads the clock, and labels the file as its own until a moment later. If it loses its core in between, the label does not fit. It tried four times, and the first two are too short for any slow machine. After the last, the next opener took the file for a copy and dropped its cache. No data was at risk.

**Fix.** It tries up to twelve times. That narrows the race, and no number of tries could close it.

**Test.** `Unstored.ACloserThatIsHeldUpAgainAndAgainAsItSetsTheLabelStillSignsOff` fails without the fix.
