# A backup that allowed damage kept erased rows, and reported nothing

**Found by** a tester (a model): `command/allow-damage-keeps-erased-rows-and-reports-nothing`, with four reads that failed in a row.

**Cause.** The walk that finds the nodes went around a branch that it could not read. The nodes below were later read well, and copied without being cleared. No page was lost, so the backup exited with 0.

**Fix.** Each read is tried three times. If the walk still went around something and no page is lost, the backup fails.

**Cost.** Two more reads of each damaged page.

**Test.** `BackupOrder.ABackupThatAllowsDamageAndLosesNoPageHoldsNoErasedValue`.
