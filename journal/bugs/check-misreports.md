# `check` invented damage, and left out damaged tables

**Found by** a tester (a model): `check-calls-closed-descriptors-damage`, and a lead from reading. After a program had closed its descriptors, `check` called a sound database damaged.
And with over 1,000 damaged places it listed the first 1,000 with no word of the rest, so a later table was not named at all.

**Cause.** A closed descriptor gives `io`, as a bad sector does. The list was simply cut.

**Fix.** `check` tests its descriptors before it reads, and again before it reports damage. The first test also keeps it from noting the log as damaged for every handle.
Past 1,000 entries each owner still gets its first, and an owner's last entry counts those left out.

`salvage` reads pages in the same way, but through a handle of its own.

**Tests.** `Identity.ACheckTakesNoClosedDescriptorForDamage` and `ContainedDamage.CheckNamesEveryDamagedTableAndSaysWhatItLeavesOut`.
