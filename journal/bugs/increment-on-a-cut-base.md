# An increment on a base that was cut short succeeded

**Found by** a tester (a model): `ordinary/increment-on-a-cut-base-succeeds`. The increment could never be restored.

**Cause.** `describe_backup`, which gives every interface the base's token, read only the header.

**Fix.** It also checks that the file ends with an end frame, whose seal follows from the frame before it. A first version looked only at the kind of the frame, and now and then took bytes of a page for one. Damage inside the base is still for `verify` to find.

**Cost.** Up to 18 small reads.

**Test.** `BackupOrder.ABaseThatWasCutShortGivesNoTokenForAnIncrement`.
