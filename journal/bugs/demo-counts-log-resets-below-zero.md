# The demo counted log resets below zero

A tester, which is a model, saw `scripts/demo --cluster` print `after.log_resets 18446744073709551613`.

**Cause.** The figure was a period's last count less its first. But the count is one host's, so it can fall at a failover.

**Fix.** The figure adds up the rises from sample to sample.

**Test.** `bench.Checks.LogResetsAreCountedAcrossAFailover`. It gives that very number without the fix.

**Cost.** None.
